"""S5: at PostgreSQL's READ COMMITTED, an `UPDATE … FROM`, a `DELETE … USING` or a join with `FOR UPDATE` gets 40001 after it has waited for an `ALTER TABLE`.

0.4.0 has the bug too, but c4cdc7f5 took the case off the documents' list.
Promises: D39, D92, and read-committed.md ("A statement whose tables change while it waits is planned again").
Cause, a guess: the join has read the table before it asks for its lock, and that failure does not reach `undo_outdated_statement` as `SchemaChanged`.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1. The first case, which has no join, is the control.
"""
from _sessions import *

WRITES = ("UPDATE stock SET n = 1", "UPDATE stock SET n = sales.n FROM sales WHERE sales.id = stock.id",
          "SELECT 2 FROM stock JOIN sales USING (id) FOR UPDATE", "DELETE FROM stock USING sales WHERE sales.id = stock.id")

with server() as s:
    use_read_committed(s)
    (admin, writer), cases = sessions(s, 2), []
    for table in "stock", "sales":
        admin.must(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} VALUES (1, 0), (2, 0)")
    admin.must("CREATE TABLE log (id int)")
    for number, write in enumerate(WRITES):
        admin.must("BEGIN", f"ALTER TABLE stock ADD extra{number} int")
        writer.must("BEGIN", "INSERT INTO log VALUES (1)")
        answer = writer.waiting(write)
        admin.must("COMMIT")
        cases.append((write, answer.result(20), 2))
        writer.must("ROLLBACK")
    expect_all(*cases)
