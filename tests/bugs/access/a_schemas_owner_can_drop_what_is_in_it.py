"""S5: A schema's owner gets 42501 for dropping what another role has created in it, although she can drop the whole schema.

Promise: D50. Lead L27.
"""
from rig import Session, expect_all, server

OBJECTS = {"TABLE s.t": "(n int)", "VIEW s.v": "AS SELECT 1", "MATERIALIZED VIEW s.m": "AS SELECT 1", "SEQUENCE s.q": "", "DOMAIN s.d": "int",
           "TYPE s.e": "AS ENUM ('a')", "FUNCTION s.f()": "RETURNS int RETURN 1", "COLLATION s.c": "(provider = icu, locale = 'und')",
           "TEXT SEARCH CONFIGURATION s.x": "(COPY = simple)"}
REFUSED = ("SELECT * FROM s.t", "TRUNCATE s.t", "ALTER TABLE s.t ADD m int", "ALTER INDEX s.i RENAME TO j", "DROP POLICY p ON s.t", "DROP TRIGGER g ON s.t",
           "DROP TABLE s.t, elsewhere")

with server() as s:
    session = Session(s.url)
    session.must("CREATE ROLE host", "CREATE ROLE guest", "CREATE ROLE stranger", "CREATE SCHEMA s AUTHORIZATION host", "GRANT ALL ON SCHEMA s TO PUBLIC",
                 "CREATE TABLE elsewhere ()", "CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'", "SET ROLE guest",
                 *(f"CREATE {name} {rest}" for name, rest in OBJECTS.items()), "CREATE INDEX i ON s.t (n)", "CREATE POLICY p ON s.t USING (false)",
                 "CREATE TRIGGER g AFTER INSERT ON s.t EXECUTE FUNCTION nothing()", "SET ROLE stranger")
    drops = [f"DROP {name}" for name in ("INDEX s.i", *OBJECTS)]
    cases = [(f"a stranger's {text}", session(text), "42501") for text in drops]
    session.must("SET ROLE host")
    expect_all(*cases, *((text, session(text), "42501") for text in REFUSED), *((text, session(text), -1) for text in drops))
