"""S5: beside a slot of `test_decoding`, huge updates and deletes fail with 54000. Once they commit, the slot must be sent each change once, in its place.

This describes commit 47efdbd. One transaction inserts 290 MB in many statements, and another updates and deletes as much in one each.
A storage process is killed during both, and the slot is advanced before their commits.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import changes

ROWS = 29_000


def disturb():
    send(signal.SIGKILL, c.pids("storage")[0])
    Session(c.url).must("SELECT pg_replication_slot_advance('watcher', pg_current_wal_lsn())")


def sent():
    """Each change's table, action, id, and number if it has one."""
    lines = [line[:120].replace("[integer]", "").split()[1:5] for line in changes(c.url, "watcher")]
    session.must("DROP TABLE the_end")
    return [(table[7:-1], action[:-1], *(int(it.split(":")[1]) for it in values)) for table, action, *values in lines]


with cluster(gateways=1, journals=1, checkers=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, n int, filler text); CREATE TABLE parts (id int PRIMARY KEY)", "INSERT INTO t VALUES (0, 0, '')",
                 "SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')", "BEGIN")
    wanted = []
    for first in range(1, ROWS, 1000):
        part = f"""INSERT INTO t SELECT n, 0, repeat('x', 10000) FROM generate_series({first}, {first + 999}) n;
                   UPDATE t SET n = n + 1 WHERE id = 0; INSERT INTO parts VALUES ({first})"""
        expect(session(part), 1, what="a part of the transaction")
        wanted += [*(("t", "INSERT", n, 0) for n in range(first, first + 1000)), ("t", "UPDATE", 0, first // 1000 + 1), ("parts", "INSERT", first)]
    disturb()
    session.must("COMMIT")
    expect(sent() == wanted, True, what="whether the first transaction came as it was made")

    session.must("BEGIN", "INSERT INTO parts VALUES (-1)")
    expect(session("UPDATE t SET n = id WHERE id > 0"), ROWS, what="the update")
    session.must("INSERT INTO parts VALUES (-2)")
    expect(session("DELETE FROM t WHERE id > 1"), ROWS - 1, what="the deletion")
    disturb()
    session.must("UPDATE t SET n = 7 WHERE id = 1", "COMMIT")
    found = sent()
    expect([found[0], found[ROWS + 1], found[-1], len(found)], [("parts", "INSERT", -1), ("parts", "INSERT", -2), ("t", "UPDATE", 1, 7), 2 * ROWS + 2], what="the single changes, and the count")
    expect(sorted(found[1:ROWS + 1]) == [("t", "UPDATE", n, n) for n in range(1, ROWS + 1)], True, what="whether the updates are right")
    expect(sorted(found[ROWS + 2:-1]) == [("t", "DELETE", n) for n in range(2, ROWS + 1)], True, what="whether the deletes are right")
