"""S2: a cursor FOR UPDATE returns rows that its own transaction has since deleted or updated, and locks rows that were never fetched.

docs/sql.md and journal/what-a-value-forgets.md admit both. A loop that merges duplicates, or pays each open invoice, acts on them twice.
crates/sql/session/src/session/run.rs makes all rows of a query that locks at once, since a lock may start the statement again.
Fix: keep the keys, and at each fetch leave out the rows that the transaction has written since.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE invoices (id int PRIMARY KEY, paid bool)", "INSERT INTO invoices SELECT n, false FROM generate_series(1, 4) n",
           "BEGIN; DECLARE unpaid CURSOR FOR SELECT id FROM invoices WHERE NOT paid ORDER BY id FOR UPDATE", "FETCH unpaid",
           "UPDATE invoices SET paid = true WHERE id = 2", "DELETE FROM invoices WHERE id = 3")
    expect(a.rows("FETCH ALL unpaid"), [(4,)], "0A000", what="the remaining rows")
