"""S2: under PostgreSQL's READ COMMITTED, an `UPDATE` that takes seconds to reach its row may return an old version of it, if the checkers have forgotten a rival's change meanwhile. Its commit then fails with 40001, so nothing is lost.

Seen on 92c1261d. A checker grants a key whose change it has forgotten. A locking query then asks whether it remembers, and a write does not:
a large one would have to run again, and might no longer outlast a fault.
"""
# Slow set: takes long, depends on a race.
import signal
import time

from rig import Session, cluster, expect, send

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    writer, rival = Session(c.url), Session(c.url)
    rival.must("CREATE TABLE carts (id int PRIMARY KEY, items int); INSERT INTO carts VALUES (1, 0)")
    writer.must("BEGIN")
    answer = writer.waiting("UPDATE carts SET items = items + 1 WHERE (SELECT pg_sleep(7) IS NOT NULL) RETURNING items", 1)
    rival.must("UPDATE carts SET items = 10")
    time.sleep(2)
    send(signal.SIGKILL, *c.pids("checker"))
    returned = answer.result(60)
    assert returned != 1 or writer("COMMIT") == "40001", "the rival's update was lost"
    expect(returned, 11, "40001", what="what the update returns")
