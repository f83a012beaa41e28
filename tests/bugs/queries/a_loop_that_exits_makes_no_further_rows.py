"""S2: a FOR loop's query, and a function that returns a set, make all their rows first, so writes are done and committed for rows that the loop never reached.

docs/routines.md admits the eagerness, and not the side effects. crates/sql/executor/src/execute/routine/interpret.rs, `rounds`, collects the whole answer.
Fix: fetch as the loop goes, as a cursor does. Or refuse when rows with a side effect are left over, and put off an error until its row, as cursors do.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, sold bool)", "INSERT INTO seats SELECT n, false FROM generate_series(1, 1000) n",
           "CREATE FUNCTION sell(seat int) RETURNS int LANGUAGE sql AS 'UPDATE seats SET sold = true WHERE id = seat AND NOT sold RETURNING id'")
    a("DO 'DECLARE got int; BEGIN FOR got IN SELECT sell(n) FROM generate_series(1, 1000) n LOOP EXIT WHEN got IS NOT NULL; END LOOP; END'")
    expect_all(
        # PostgreSQL sells one here, and within a function it may fetch ten rows ahead.
        ("the seats sold by a loop that ends at the first", a("SELECT count(*) FROM seats WHERE sold"), 0, 1, 10),
        ("a loop that ends before a bad row",
         a("DO 'DECLARE r int; BEGIN FOR r IN SELECT 1 / (n - 500) FROM generate_series(1, 1000) n LOOP EXIT; END LOOP; END'"), -1, "0A000"),
    )
