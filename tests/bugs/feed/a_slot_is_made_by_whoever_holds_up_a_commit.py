"""S4: making a slot hangs until it is cancelled, if its transaction has locked a row that a commit is waiting for.

This describes commit 8a8017f. The slot waits for every commit that began without knowing of it, and that one waits for the lock.
"""
from rig import *
from _stream import changes

with cluster(gateways=1) as c:
    writer, holder = Session(c.url), Session(c.url)
    writer.must("CREATE TABLE till (id int PRIMARY KEY, n int)", "INSERT INTO till VALUES (1, 0)", "BEGIN", "UPDATE till SET n = n + 1 WHERE id = 1")
    holder.must("SET statement_timeout = '30s'", "BEGIN", "SELECT FROM till WHERE id = 1 FOR UPDATE")
    commit = writer.waiting("COMMIT")
    expect(holder("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding')"), "s", what="making the slot")
    holder.must("COMMIT")
    if commit.result(60) == -1:
        expect(changes(c.url, "s"), ["table public.till: UPDATE: id[integer]:1 n[integer]:1"], what="the changes")
