"""S5: Under PostgreSQL's READ COMMITTED, a change of a table fails a transaction with 40001 whose write to that table was rolled back to a savepoint.

That is what an ORM's "get or create" does after a duplicate, and such applications have no retry loop. It takes no fault.

Promise: D39 (a conflict gives 40001 only in the cases that docs/read-committed.md lists), and D92.
Cause: `Transaction::rollback_to` in crates/commit/transaction/src/state.rs gives back the table's lock, so the change does not wait, but it leaves
the table's guard in `schema.guards` as required.
It showed in 3 of 3 runs. Control: ON_POSTGRES=1 ends with 0, and so does CONTROL=1, which leaves out the write that is undone.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    owner = Session(s.url)
    owner.must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    buyer, migrator = [Session(url.rsplit("/", 1)[0] + "/shop") for url in s.urls[:2]]
    migrator.must("CREATE TABLE tags (id int PRIMARY KEY)", "INSERT INTO tags VALUES (1)", "CREATE TABLE orders (id int)")
    cases = []
    for write, change in [("INSERT INTO tags VALUES (1)", "ALTER TABLE tags ADD colour text"), ("DELETE FROM tags", "CREATE INDEX ON tags (colour)")]:
        buyer.must("BEGIN", "INSERT INTO orders VALUES (1)", "SAVEPOINT s")
        assert os.environ.get("CONTROL") or buyer(write) in ("23505", 1)
        buyer.must("ROLLBACK TO s")
        changed = migrator.waiting(change, 1)
        cases.append((f"the COMMIT, after {write} was undone and another session ran {change}", buyer("COMMIT"), -1))
        assert changed.result(20) == -1
    expect_all(*cases)
