"""S5: if a gateway dies during VALIDATE CONSTRAINT, old rows that the NOT VALID key tolerates can never again change their primary key (23503), until somebody validates it anew.

journal/builds-and-restores.md admits it. The key stays marked as being validated, and unlike a new constraint that mark has no lease (crates/sql/executor/src/ddl/task.rs, abandoned.rs).
Fix: give a validation a lease too, and clear the mark when that is reclaimed, which is about a minute after the gateway is back.
"""
# Slow set: takes long.
from rig import *
from _scenes import until

with cluster(gateways=1) as c:
    a, b = Session(c.url), Session(c.url)
    a.must("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)",
           "CREATE TABLE orders (id int PRIMARY KEY, event int); INSERT INTO orders SELECT n, 1 FROM generate_series(1, 300000) n",
           "INSERT INTO orders VALUES (1000000, 9)", "ALTER TABLE orders ADD CONSTRAINT f FOREIGN KEY (event) REFERENCES events NOT VALID")
    move, gateways = "UPDATE orders SET id = id + 1 WHERE id = (SELECT max(id) FROM orders)", c.pids("gateway")
    assert b(move) == 1
    validating = meanwhile(a, "ALTER TABLE orders VALIDATE CONSTRAINT f")
    while b(move) != "23503":
        assert not validating.done(), "the validation ended too soon"
    send(signal.SIGKILL, *gateways)
    assert validating.result(30) == "connection lost" and c.healthy()
    later = Session(c.url)
    expect(until(lambda: later(move), 1, 150), 1, what="changing the old row's key, 150 s later")
