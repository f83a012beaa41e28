"""S5: records whose later fields differ in type are refused with 0A000, although an earlier field tells them apart. PostgreSQL and 95cb781 compare them.

Observed at 4ffff453. The binder refuses any two shapes that differ, even those of a CASE that takes one branch for all rows.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t AS SELECT n, chr(100 - n) AS name FROM generate_series(1, 3) n",
             "CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$")
    expect_all(*((text, one(text), *wanted) for text, *wanted in [
        ("SELECT n FROM t ORDER BY CASE WHEN 'name' = 'n' THEN ROW(n, name) ELSE ROW(name, n) END", 3),
        ("SELECT n FROM t ORDER BY CASE WHEN n < 3 THEN ROW(2, n) ELSE ROW(1, name) END", 3),
        ("SELECT count(*) FROM (SELECT ROW(1, NULL) UNION SELECT ROW(2, 3)) s", 2),
        ("SELECT x::text FROM (SELECT ROW(1, 2) x UNION ALL SELECT ROW(NULL, NULL)) s WHERE x IS NOT NULL ORDER BY s.x", "(1,2)"),
        ("SELECT a < b FROM (SELECT ROW(1, 'a'::text) a, ROW(2, 5) b OFFSET 0) s", True),
        ("SELECT greatest(ROW(1), ROW(2, 5))::text", "(2,5)"),
        ("SELECT a = b FROM (SELECT ROW(n, 0) a, ROW(n, date '2000-01-01') b FROM t OFFSET 0) s", "42804", "0A000"),
        # Where PostgreSQL fails and we go on, a number must at least not equal a date.
        ("SELECT count(*) FROM (SELECT ROW(n, 0) FROM t UNION SELECT ROW(n, date '2000-01-01') FROM t) s", "42804", "0A000", 6),
        ("SELECT count(DISTINCT any_row(n)) FROM generate_series(0, 1) n", "42804", "0A000", 2),
    ]))
