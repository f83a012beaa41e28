"""S4: thousands of sessions take a gateway past --gateway-memory with channels, or with short settings.

Seen on 782cca0b. Neither was counted at what it takes.
"""
# Slow set: takes long.
from rig import *
from _roles import *

LIMIT = 256

for command, count in ("LISTEN {}_" + "x" * 45, 20), ("SET a.{} = 1", 30):
    with cluster(gateways=1, gateway_memory=LIMIT) as c:
        gateway = c.pids("gateway")[0]
        Session(c.url).must("CREATE USER eve")
        crowd = log_in_many(c.url, "eve", 2000)
        for turn in range(100):
            answers = {eve(";".join(command.format(f"n{place}_{turn}_{n}") for n in range(count))) for place, eve in enumerate(crowd)}
            if (peak := peak_megabytes(gateway)) > LIMIT:
                raise Bug(f"{command} took a gateway that is limited to {LIMIT} MB to {peak} MB")
            if "53200" in answers:
                break
        print(command, turn, peak)
