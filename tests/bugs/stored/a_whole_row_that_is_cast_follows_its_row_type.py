"""S2: the row of a subquery that an outer join lacks is NULL when cast to a row type, and not a row of NULLs. A view of such a cast breaks when the type's table changes.

Seen on 782cca0b. Each view must also be printed so that it restores, here and on PostgreSQL.
"""
from rig import *

QUERIES = [
    "SELECT (s::t)::text FROM (SELECT 1, 2) s",
    "SELECT (s::t)::text FROM (SELECT 1) o LEFT JOIN (SELECT 1, 2) s ON false",
    "SELECT (s::t)::text FROM (SELECT 1) o LEFT JOIN (SELECT 1 x, 2 y) s ON true",
    "SELECT (s::t)::text FROM (SELECT 1 x, 2 y) s GROUP BY x, y",
    "SELECT (ROW(s.*)::t)::text FROM (SELECT 1, 2) s",
    "SELECT q.s::text FROM (SELECT s::t FROM (VALUES (1, 2)) s) q",
    "SELECT (j.*::t)::text FROM ((SELECT 1 x) a CROSS JOIN (SELECT 2 x) b) j",
    "WITH w AS (SELECT 1 x, 2 x) SELECT (w::t)::text || row_to_json(w) AS shown FROM w",
]
CHANGES = [("ADD c int", "a int, b int, c int"), ("DROP a", "b int")]


def answers(session, columns, query, *changes):
    session.must("DROP TABLE IF EXISTS t CASCADE", f"CREATE TABLE t ({columns})")
    return {session(text) for text in (f"CREATE VIEW v AS {query}", *changes)}, session("TABLE v")


with server() as s, postgres() as p:
    here, there, cases = Session(s.url), Session(p.url), []
    for query in QUERIES:
        for change, columns in CHANGES:
            got, wanted = (answers(session, "a int, b int", query, f"ALTER TABLE t {change}") for session in (here, there))
            printed = here("SELECT pg_get_viewdef('v')")
            cases += [(f"{query}; {change}", got, wanted), *((printed, answers(session, columns, printed), wanted) for session in (here, there))]
    expect_all(*cases)
