"""S5: A read of a row of 1.6 MB often gets 40001 at a gateway whose link delivers a steady 2 Mbit/s and drops no packet. No answer is wrong.

Promise: D205 (docs/promises.md: "Receiving rows at 1 Mbit/s or more is not waiting"). The known issue needs a link that drops packets.
Cause, guessed from the link's counters and not traced: the link carries up to three times the row, so the read seems to be hedged to all replicas.
Each copy then comes at under 1 Mbit/s, and the queue of a second or two also delays every other message.
Seen in 11 of 24 reads at 1.5 to 8 Mbit/s, always at 2. 0.4.0 has it too (4 of 5). With CONTROL=1 the link has 20 Mbit/s. It needs `unshare`, `ip` and `tc`.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _namespaces import *

BACK = "checker = 1, journal = 1, sequencer = 1, storage = 1"
MEGABITS = 20 if os.environ.get("CONTROL") else 2

with fleet(f"{BACK}, gateway = 1", f"{BACK}, router = 1", f"{BACK}, router = 1", "gateway = 1") as f:
    Session(f.urls[0]).must("CREATE TABLE letters (id int PRIMARY KEY, body text)",
                            "INSERT INTO letters SELECT 1, string_agg(md5(random()::text), '') FROM generate_series(1, 50000)")
    reader = Session(f.urls[3])
    reader.must("SELECT FROM letters WHERE id = 2")
    for _ in range(5):
        time.sleep(2)
        shell(f"tc qdisc add dev port3 root tbf rate {MEGABITS}mbit burst 32kb limit 30mb")
        began = time.monotonic()
        answer = reader("SELECT body FROM letters")
        took = time.monotonic() - began
        link = json.loads(subprocess.check_output("tc -s -j qdisc show dev port3".split()))[0]
        rate = link["bytes"] * 8 / took / 1e6
        if answer == "40001":
            assert rate > 1.5 and link["drops"] == 0, link
            raise Bug(f"the read got 40001 after {took:.2f} s, in which {rate:.2f} Mbit/s had arrived and nothing was dropped")
        expect(len(answer), 1600000)
        shell("tc qdisc del dev port3 root")
        f.processes("gateway")
