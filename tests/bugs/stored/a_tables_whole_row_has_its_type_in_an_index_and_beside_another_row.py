"""S5: an index on `coalesce(t, t)::t` is rejected with 42P17, and `coalesce(t, ROW(…)::t)` in any of a table's expressions with 42804.

Seen on 4f9b8974. There the whole row was a `record`, whose cast is not immutable, and which has no common type with a table's row.
"""
from rig import *

ROWS = ["coalesce(t, t)::t", "(CASE WHEN id > 0 THEN t END)::t", "nullif(t, NULL)::t", "(ARRAY[t, t])[2]::t", "((ARRAY[t] || t)::t[])[1]",
        "coalesce(t, ROW(0, 'z', 0)::t)", "CASE WHEN id < 0 THEN ROW(0, 'z', 0)::t ELSE coalesce(t, t) END"]
CHANGES = ["ALTER TABLE t RENAME v TO w", "ALTER TABLE t ADD extra int DEFAULT 7", "ALTER TABLE t DROP lead", "REINDEX TABLE t"]

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    for row in ROWS:
        a.must("DROP TABLE IF EXISTS t", "CREATE TABLE t (lead int, v varchar, id int)", "INSERT INTO t VALUES (9, 'a', 1)")
        made = [a(f"CREATE UNIQUE INDEX ON t ((({row}).id))"), a(f"ALTER TABLE t ADD CHECK (({row}).id <> 2)"),
                a("CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW WHEN ((coalesce(NEW, ROW(0, 'z', 0)::t)).id = 3) EXECUTE FUNCTION skip()")]
        cases.append((row, made, [-1] * 3))
        for fresh, change in enumerate(CHANGES, 4):
            got = [a(change), *(a(f"INSERT INTO t (id) VALUES ({id})") for id in (1, 2, 3, fresh, fresh))]
            cases.append((f"{row} after {change}", got, [-1, "23505", "23514", 0, 1, "23505"]))
    a.must("CREATE TABLE moments (at timestamp)", "CREATE TYPE zoned AS (at timestamptz)")
    expect_all(*cases, ("a cast that depends on the time zone", a("CREATE INDEX ON moments (((coalesce(moments, moments)::zoned).at))"), "42846", "42P17"))
