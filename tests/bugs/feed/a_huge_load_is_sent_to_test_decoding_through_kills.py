"""S5: a load of over 255 MiB into a table with rows fails beside a slot of `test_decoding`. Once it commits, the slot must be sent each new row once, and no old one.

This describes commit 782cca0. A journal and a storage process are killed during the load.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from rig import *
from _stream import changes

ROWS, OLD = 29_000, 3_000
FILL = "INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series({}, {}) n"

with cluster(gateways=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", FILL.format(-OLD, -1), "SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')")
    session.must("BEGIN")
    load = meanwhile(session, FILL.format(1, ROWS))
    for role in "journal", "storage":
        time.sleep(1)
        send(signal.SIGKILL, c.pids(role)[0])
    expect(load.result(300), ROWS, what="the load")
    session.must("UPDATE t SET filler = '' WHERE id = -1", "COMMIT")
    sent = [tuple(line.split()[2:4]) for line in changes(c.url, "watcher")]
    expect(sent.pop(), ("UPDATE:", "id[integer]:-1"), what="the last change")
    expect(sorted(sent) == sorted(("INSERT:", f"id[integer]:{n}") for n in range(1, ROWS + 1)), True, what=f"whether the {len(sent)} others are the load's")
    expect(session("SELECT count(*) FROM t"), ROWS + OLD, what="the table's rows")
