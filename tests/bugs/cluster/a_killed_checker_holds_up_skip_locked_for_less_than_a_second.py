"""S5: When one checker is killed, clients of `FOR UPDATE SKIP LOCKED` or `pg_current_xact_id()` may stand still for 2 s.

Promise: D6 (killing one process interrupts the gateways for less than a second).
Cause: a `Question::Pick` (crates/commit/transaction/src/locks/picking.rs) is asked once, and awaited for the whole `read_timeout`, although its keys have long gone to another checker.
0.4.0 has it too. With CONTROL=1 the clients use plain `FOR UPDATE`.
"""
# Slow set: takes long, judges a time.
from rig import *
from _machines import longest_gap

TAKE = "SELECT id FROM jobs WHERE id = {} FOR UPDATE"
STATEMENTS = [TAKE] if os.environ.get("CONTROL") else [f"{TAKE} SKIP LOCKED", "SELECT 1, pg_current_xact_id()"]

with cluster(journals=1, checkers=1, gateway_threads=1) as c:
    Session(c.url).must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (0), (1)")
    cases = []
    for statement in STATEMENTS:
        gaps = []
        for pid in c.pids("checker"):
            assert c.healthy()
            clients = [meanwhile(longest_gap, Session(url), statement.format(number), 4) for number, url in enumerate(c.urls)]
            time.sleep(1)
            send(signal.SIGKILL, pid)
            gaps += [round(it.result()[0], 2) for it in clients]
        print(statement, gaps)
        cases.append((f"whether all gaps of {statement} were under a second", max(gaps) < 1, True))
    expect_all(*cases)
