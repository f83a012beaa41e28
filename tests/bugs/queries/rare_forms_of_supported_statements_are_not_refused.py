"""S5: rare forms of supported statements are refused with 0A000: a subquery that is written differently in the select list and in grouping sets, and a new overload of a function that fits a call in a view as well as the existing one does. Nothing is changed.

Seen on fd00f39a. Each refusal guards against a wrong answer, or a change of what stored text means.
The documents of 95cb781 listed neither the first nor the drop of a column, which is mended, and refused an overload only if the view would then call another function.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)",
           "CREATE TABLE pair (x int, y int)", "CREATE TABLE checked (n int CHECK ((ROW(n, n)::pair).x > 0))",
           "CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE VIEW v AS SELECT f(id) FROM t")
    for text, wanted in [("SELECT (SELECT t.id + 0) FROM t GROUP BY ROLLUP ((SELECT id + 0)) ORDER BY 1", 1),
                         ("ALTER TABLE pair DROP COLUMN x CASCADE", -1),
                         ("CREATE FUNCTION f(int, int DEFAULT 0) RETURNS int LANGUAGE sql AS 'SELECT 2'", -1)]:
        cases.append((text, a(text), wanted))
    expect_all(*cases)
