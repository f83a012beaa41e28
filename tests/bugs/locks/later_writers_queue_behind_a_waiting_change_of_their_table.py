"""S5: Under PostgreSQL's READ COMMITTED, writers that come later pass an ALTER TABLE or a LOCK TABLE that is waiting, and it then waits for them too.

So a migration waits through several generations of writers. Beside twelve whose transactions took under 1 s, ADD COLUMN took 2.6 to 3.6 s, and 39 to 50
of them committed meanwhile. One under a `lock_timeout` that is longer than every transaction can so run out of time. No answer is wrong.
Promises: D114 and D92, and docs/read-committed.md: "a shared lock waits behind an exclusive one that is itself waiting". No fault.
Cause, by reading: a table's lock has eight stripes (crates/sql/context/src/table_locks.rs), and the change seems to queue for one at a time.
A writer whose stripe it has not reached yet passes.
Seen in 3 of 3 runs. Control: it holds on PostgreSQL.
"""
# Slow set: takes long, judges a time.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, writers, cases = Session(s.url), [Session(s.url) for _ in range(8)], []
    a.must("CREATE TABLE orders (id int)")
    for turn, change in enumerate(["ALTER TABLE orders ADD a int", "ALTER TABLE orders ADD b int", "LOCK TABLE orders", "LOCK TABLE orders"]):
        holder = writers[2 * turn]
        holder.must("BEGIN", "INSERT INTO orders VALUES (0)")
        a.must("BEGIN")
        changing = a.waiting(change, 1)
        later = [meanwhile(writer, "INSERT INTO orders VALUES (1)") for writer in writers if writer is not holder]
        time.sleep(1)
        assert not changing.done(), "the change did not wait"
        cases.append((f"writers that passed {change}", sum(answer.done() for answer in later), 0))
        holder.must("COMMIT")
        changing.result(30)
        a.must("COMMIT")
        for answer in later:
            answer.result(30)
    expect_all(*cases)
