"""S5: leaving a FOR loop early is refused with 0A000 if its query has written, even when the query sorts by what it wrote, so that PostgreSQL too makes all rows first.

Observed at fe4cc4d. It worked on 95cb781.

Fix: keep the query's cursor open between rounds, or refuse only if the rows that are left over would have been made later.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE sold (seat int)", "CREATE FUNCTION sell(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO sold VALUES (n) RETURNING seat'")
    left = one("DO 'DECLARE seat int; BEGIN FOR seat IN SELECT sell(n) FROM generate_series(1, 30) n ORDER BY 1 LOOP EXIT; END LOOP; END'")
    expect_all(("the loop", left, -1), ("the seats that were sold", one("SELECT count(*) FROM sold"), 30))
