"""S5: While a checker's machine loses a fifth of its packets, a healthy gateway commits nothing for over a second at a time. Run alone.

ARCHITECTURE.md and docs/deploy.md say that everything goes around a slow machine. docs/promises.md lists this as a shortfall.
Of the machines that were tried, only a seated checker's matters: commits fall from 400 a second to under 10, and it keeps its seat.
By reading: `Seating::hear` (crates/commit/sequencer/src/seating.rs) takes a checker for healthy whenever its stream has moved at all
within 250 ms, which it does above all if a router is beside it. Nobody judges the path from the gateways, on which TCP backs off.
Placement moves seats only off a machine that its *host* starves. Have gateways report the checkers that answer them late, and unseat those.
It shows within a few rounds as a rule, and is given twenty.
"""
# Slow set: takes long, judges a time.
from rig import *
from _namespaces import *

SERVERS = ("gateway = 1, journal = 1, sequencer = 1, storage = 1", *["journal = 1, sequencer = 1, storage = 1"] * 2)
with fleet(*SERVERS, *["checker = 1, router = 1"] * 2, "checker = 1") as f:
    session, statement = Session(f.urls[0]), "UPDATE t SET n = n + 1 WHERE id BETWEEN 1 AND 8"
    session.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 8), 0")
    assert longest_gap(session, statement, 3)[0] < 0.5, "this machine is too busy"
    for _ in range(20):
        lossy = min(it["machine"] for it in f.processes("checker") if it["metrics"]["checker_seats"])
        others = [host for host in f.hosts if host != lossy]
        f.drop([lossy], others, 20)
        f.drop(others, [lossy], 20)
        gap, commits = longest_gap(session, statement, 6)
        if gap > 1:
            raise Bug(f"no commit for {gap:.2f} s, and {commits} in 6 s, while one other machine lost a fifth of its packets")
        f.heal()
        time.sleep(1)
