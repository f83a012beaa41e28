"""S5: A table can be truncated or altered under an open cursor of the same transaction. PostgreSQL refuses that with 55006.

Promise: D50. These are variants of a case of rare_returns_and_drops_go_as_in_postgresql.py.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def after_cursor(*statements):
    a.must("BEGIN", "DECLARE c CURSOR FOR TABLE t", *statements[:-1])
    answer = a(statements[-1] + "; SELECT 1")
    a("ROLLBACK")
    return answer


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    changes = ["TRUNCATE t", "ALTER TABLE t ADD n int", "CREATE INDEX ON t (id)", "DO 'BEGIN DROP TABLE t; END'"]
    cases = [(change, after_cursor(change), "55006") for change in changes]
    cases.append(("after the last row", after_cursor("FETCH ALL c", "DROP TABLE t"), "55006"))
    a.must("BEGIN", "DECLARE c CURSOR FOR TABLE t", "ALTER TABLE t RENAME TO u", "CLOSE c", "DROP TABLE u", "ROLLBACK")
    a.must("BEGIN", "SAVEPOINT s", "DECLARE c CURSOR FOR TABLE t", "ROLLBACK TO s", "DROP TABLE t", "ROLLBACK")
    a.must("BEGIN", "CREATE TEMP TABLE brief ON COMMIT DROP AS SELECT 1", "DECLARE c CURSOR FOR TABLE brief", "COMMIT")
    a.must("CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id)", *[f"CREATE TABLE p{n} PARTITION OF p FOR VALUES IN ({n})" for n in (1, 2)])
    a.must("BEGIN", "DECLARE c CURSOR FOR SELECT * FROM p WHERE id = 1", "CREATE TABLE p3 PARTITION OF p FOR VALUES IN (3)", "DROP TABLE p2", "COMMIT")
    a.must("DECLARE held CURSOR WITH HOLD FOR TABLE t", "DROP TABLE t")
    expect_all(*cases, ("a held cursor", a("FETCH held"), 1))
