"""S1: under PostgreSQL's READ COMMITTED, a write that had waited passed over a row whose referenced key a rival had changed from 1 to 1.0."""
from rig import *
from _scenes import queued, read_committed

RESPELL = "UPDATE sizes SET id = 1.0 WHERE id = 1"
RIVALS = [RESPELL, f"{RESPELL}; UPDATE sizes SET id = 7 WHERE id = 1"]
WRITES = ["UPDATE sizes SET n = n + 1", "UPDATE sizes SET n = n + 1 WHERE random() < 2"]

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE sizes (id numeric PRIMARY KEY, n int); CREATE TABLE shoes (size numeric REFERENCES sizes ON UPDATE CASCADE)")
    cases = []
    for rival in RIVALS:
        for write in WRITES:
            a.must("DELETE FROM sizes; INSERT INTO sizes VALUES (1, 0), (2, 0)", f"BEGIN; {rival}")
            waiting = queued(lambda: b(write), watcher)
            a.must("COMMIT")
            cases.append((f"{write} beside {rival}", (waiting.result(30), a("SELECT sum(n) FROM sizes")), (2, 2)))
    expect_all(*cases)
