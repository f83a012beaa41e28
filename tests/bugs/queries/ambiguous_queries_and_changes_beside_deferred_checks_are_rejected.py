"""S5: some statements that PostgreSQL rejects are run: a recursion whose terms differ in modifier, a column that is grouped only after a cast, and a change of a table with deferred checks.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE parents (id int PRIMARY KEY)", "CREATE TABLE children (id int8 REFERENCES parents INITIALLY DEFERRED)")
    expect_all(*((text, one(text), wanted, "0A000") for text, wanted in [
        ("WITH RECURSIVE r (n) AS (SELECT 1::numeric(2) UNION ALL SELECT n + 1 FROM r WHERE n < 2) TABLE r", "42804"),
        ("SELECT p.n FROM (SELECT 1) p (n) LEFT JOIN children c (n) USING (n) GROUP BY n", "42803"),
        ("INSERT INTO children VALUES (1); ALTER TABLE children DROP CONSTRAINT children_id_fkey", "55006"),
    ]))
