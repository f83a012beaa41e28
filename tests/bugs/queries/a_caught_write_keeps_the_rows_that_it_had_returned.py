"""S2: A `RETURN QUERY` of a write whose error is caught returns none of its rows. PostgreSQL keeps those that came before the failure.

Promise: D50. These are variants of a case of rare_returns_and_drops_go_as_in_postgresql.py.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CASES = [
    ("INSERT INTO t (id) VALUES (5)", []),
    ("INSERT INTO t (id) VALUES (1), (2), (1), (3)", [1, 2]),
    ("INSERT INTO t (id) SELECT n FROM generate_series(3, 7) n ORDER BY n DESC", [7, 6]),
    ("INSERT INTO t (id, n) VALUES (1, 1), (2, -1), (3, 3)", [1]),
    ("INSERT INTO t (id, n) VALUES (1, 1), (2, 99), (3, 3)", [1]),
    ("INSERT INTO t (id, parent) VALUES (1, 77), (2, 5)", [1, 2]),
    ("INSERT INTO t (id, late) VALUES (1, 1), (2, 1), (3, 3)", [1, 2, 3]),
    ("INSERT INTO t (id, span) VALUES (1, '[1,3)'), (2, '[4,6)'), (3, '[2,4)'), (4, '[8,9)')", [1, 2]),
    ("INSERT INTO t (id, n) VALUES (5, 9), (1, 1), (2, 5), (3, 3) ON CONFLICT (id) DO NOTHING", [1]),
    ("INSERT INTO t (id, n) VALUES (5, 9), (1, -1) ON CONFLICT (id) DO UPDATE SET n = 8", [5]),
    ("UPDATE t SET n = 7", [5]),
    ("DELETE FROM t WHERE id = 5", [5]),
    ("INSERT INTO parts VALUES (1), (11), (2), (11), (3)", [1, 11, 2]),
]

with server() as s:
    a = Session(s.url)
    a.must("""CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE CHECK (n > 0), parent int REFERENCES t, late int UNIQUE DEFERRABLE,
                              span int4range, EXCLUDE USING gist (span WITH &&))""",
           "CREATE INDEX ON t ((1 / (n - 99)))", "INSERT INTO t VALUES (5, 5, NULL), (50, 50, 5)",
           "CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id)",
           "CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10)", "CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command || ' RETURNING id';
              EXCEPTION WHEN integrity_constraint_violation OR division_by_zero THEN RETURN NEXT -1; END $$""")
    cases = [(write, a("SELECT array_agg(id) FROM caught(%s) id", [write]), [*rows, -1]) for write, rows in CASES]
    expect_all(*cases, ("what is stored", a("SELECT array_agg(n ORDER BY id) FROM t"), [5, 50]))
