"""S5: an SQL function whose only `OUT` or `TABLE` parameter has a row type may fail with 42P13, where PostgreSQL runs it.

Seen on 95d1de0c.
"""
from rig import *

FUNCTIONS = {
    "by_columns": "(OUT a t) LANGUAGE sql AS 'TABLE t'",
    "by_rows": "() RETURNS TABLE (a t) LANGUAGE sql AS 'SELECT t FROM t'",
}

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE t (id int, v text)", "INSERT INTO t VALUES (1, 'a')")
    for name, definition in FUNCTIONS.items():
        cases.append((f"creating {name}", a(f"CREATE FUNCTION {name}{definition}"), -1))
        cases.append((f"{name} as a value", a(f"SELECT {name}()::text"), "(1,a)"))
        cases.append((f"{name} in FROM", a.rows(f"SELECT * FROM {name}()"), [(1, "a")]))
    expect_all(*cases)
