"""S1: under PostgreSQL's READ COMMITTED, `UPDATE … SET n = n + 1 WHERE id = 1 AND f()` overwrites a rival's acknowledged update, if the checker's stream is a moment behind.

`f` is any volatile routine with a statement in it. Three deposits of 1 are acknowledged, and the balance is 2. Here a router pauses for 150 ms to
force the race. On a very busy machine, a crowd has also lost a few updates so with no fault at all.
Promise: D39 (an update loses nothing), and B4. PostgreSQL loses nothing here.
Cause: `prepare_rerun` (crates/commit/transaction/src/locks.rs) keeps the rows of a checker's news, which are of `news.epoch`, as those of the new
snapshot. But after a routine's statement, `leave_snapshot_for` (state/read_committed.rs) goes on to that statement's snapshot, which may be later.
A commit between the two is then neither read, nor reported with the lock, nor checked at COMMIT.
Seen in 3 of 3 runs. It holds with CONTROL=1, which pauses nothing.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _crowd import *
from _lag import *

with cluster(checkers=1) as s:
    use_read_committed(s)
    a = Session(s.url)
    a.must(f"CREATE FUNCTION is_open() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN {SLOW} RETURN true; END $$")
    for number, router in enumerate(s.pids("router") * 6):
        table = f"wallets{number}"
        a.must(f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)", f"INSERT INTO {table} VALUES (1, 0)")
        answer = beside_two_deposits(s, router, table, f"UPDATE {table} SET balance = balance + 1 WHERE id = 1 AND is_open()")
        expect((answer, a(f"SELECT balance FROM {table} WHERE id = 1")), (1, 3), ("40001", 2), what="the third deposit's answer, and the balance")
