"""S3: an owner who may not create in a schema can still take names in it, by making an index or by a rename.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

TAKE_A_NAME = ["CREATE INDEX ON s.t (a)", "CREATE INDEX CONCURRENTLY ON s.t (a)", "ALTER TABLE s.t ADD UNIQUE (a)", "ALTER TABLE s.t ADD PRIMARY KEY (a)",
               "ALTER TABLE s.t ADD c int UNIQUE", "ALTER INDEX s.i RENAME TO j", "ALTER VIEW s.v RENAME TO w", "ALTER SEQUENCE s.q RENAME TO r",
               "ALTER FUNCTION s.f RENAME TO g", "ALTER TABLE s.t RENAME TO u", "ALTER SCHEMA own RENAME TO mine"]
TAKE_NONE = ["ALTER TABLE s.t ADD CONSTRAINT k PRIMARY KEY USING INDEX spare", "ALTER TABLE s.t RENAME CONSTRAINT k TO key", "ALTER TABLE s.t DROP CONSTRAINT key",
             "ALTER TABLE s.t ALTER b TYPE text", "REINDEX TABLE s.t", "TRUNCATE s.t", "ALTER TABLE s.t RENAME b TO bb", "ALTER TYPE s.e RENAME TO ee",
             "CREATE TEMP TABLE brief (n int); CREATE INDEX b ON brief (n); ALTER INDEX b RENAME TO c; ALTER TABLE brief RENAME TO short"]

with server() as s:
    admin, owner = Session(s.url), Session(s.url)
    admin.must("CREATE ROLE ann", "CREATE SCHEMA s", "CREATE SCHEMA own AUTHORIZATION ann", "GRANT ALL ON SCHEMA s TO ann")
    owner.must("SET ROLE ann", "CREATE TABLE s.t (a int, b int)", "CREATE INDEX i ON s.t (b)", "CREATE UNIQUE INDEX spare ON s.t (a)",
               "CREATE VIEW s.v AS SELECT 1", "CREATE SEQUENCE s.q", "CREATE TYPE s.e AS ENUM ()", "CREATE FUNCTION s.f() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    admin.must("REVOKE CREATE ON SCHEMA s FROM ann")
    cases = [(text, owner(text), "42501") for text in TAKE_A_NAME] + [(text, owner(text), -1) for text in TAKE_NONE]
    admin.must("GRANT CREATE ON SCHEMA s TO ann", f"GRANT CREATE ON DATABASE {admin('SELECT current_database()')} TO ann")
    expect_all(*cases, *((f"{text}, with the right", owner(text), -1) for text in TAKE_A_NAME))
