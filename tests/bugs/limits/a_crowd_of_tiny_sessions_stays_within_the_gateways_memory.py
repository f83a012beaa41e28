"""S4: thousands of sessions that each hold less than 256 KB take a gateway past --gateway-memory.

No statement of such a session is ever refused, and the limit on connections does not depend on the memory.
"""
# Slow set: takes gigabytes.
import resource

from rig import *
from _roles import *

LIMIT, CROWD = 256, 2000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, crowd = c.pids("gateway")[0], []
    Session(c.url).must("CREATE USER eve")
    with contextlib.suppress(psycopg.OperationalError):
        while len(crowd) < CROWD:
            crowd.append(log_in(c.url, "eve"))
    for eve in crowd:
        for number in range(4):
            eve(f"DECLARE c{number} CURSOR WITH HOLD FOR SELECT repeat(g::text, 50000) FROM generate_series(1, 1) g")
    if (peak := peak_megabytes(gateway)) > LIMIT:
        raise Bug(f"{len(crowd)} sessions took a gateway that is limited to {LIMIT} MB to {peak} MB")
