"""S2: a cut-over says nothing of a function's changed default or result type, a column's collation or a key's deferral, and the target answers by the old ones.

Promises D78 and D122. docs/import.md: it refuses "if the source has changed … an object … and the target has not".
This describes commit c96dcb13. 0.4.0 has the bug too, for every change. The definitions that `catalogs::read` compares lack
`pg_get_function_arguments`, `pg_get_function_result`, `attcollation` and `condeferrable`, so `--accept-schema-changes` still takes
the operator's word for these. Seen every time. With CONTROL=1 the source has the changes before the import begins.
"""
from _import import Import
from rig import *

SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, name text, seat int CONSTRAINT one UNIQUE); INSERT INTO t VALUES (1, 'a', 1), (2, 'B', 2);
    CREATE FUNCTION tax(rate int DEFAULT 19) RETURNS int LANGUAGE sql AS 'SELECT rate'; CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1.5'"""
CHANGES = """CREATE OR REPLACE FUNCTION tax(rate int DEFAULT 21) RETURNS int LANGUAGE sql AS 'SELECT rate';
    DROP FUNCTION fee; CREATE FUNCTION fee() RETURNS numeric LANGUAGE sql AS 'SELECT 1.5';
    ALTER TABLE t ALTER name TYPE text COLLATE "en-x-icu", DROP CONSTRAINT one, ADD CONSTRAINT one UNIQUE (seat) INITIALLY DEFERRED"""
QUERIES = "SELECT tax()", "SELECT fee()", "SELECT min(name) FROM t", "INSERT INTO t VALUES (3, 'c', 1)"


def answers(url):
    session = Session(url)
    session.must("BEGIN")
    found = [session(query) for query in QUERIES]
    session.must("ROLLBACK")
    return found


with postgres() as p, cluster(gateways=1) as c:
    source, is_control = Session(p.url), bool(os.environ.get("CONTROL"))
    source.must(SCHEMA, *[CHANGES] * is_control)
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must(*[CHANGES] * (not is_control))
        wanted = answers(p.url)
        if moving.cut_over("--accept-schema-changes"):
            expect_all(*zip(QUERIES, answers(c.url), wanted))
        else:
            expect_all(*((f"whether the refusal names {name}", f'"{name}"' in moving.answer.stderr, True) for name in ("tax", "fee", "name", "one")))
