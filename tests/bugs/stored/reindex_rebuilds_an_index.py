"""S1: REINDEX reports success and does nothing, so after a function of an index is corrected, queries miss rows and a unique index admits duplicates.

docs/sql.md says that REINDEX "could change no answer". But CREATE OR REPLACE may change a function that an index calls, and REINDEX
is PostgreSQL's remedy for that. crates/sql/executor/src/ddl.rs, `reindex`, only checks the name.
Fix: rebuild the index, as CREATE INDEX does. Refusing to replace such a function, or rebuilding its indexes at once, would do too.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)'",
           "CREATE TABLE fans (id int PRIMARY KEY, email text)", "CREATE UNIQUE INDEX ON fans (tidy(email))",
           "INSERT INTO fans VALUES (1, 'Ann@example.org')")
    replace = "CREATE OR REPLACE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))'"
    was_replaced, a = a(replace) == -1, Session(s.url)
    if was_replaced and a("REINDEX TABLE fans") == -1:
        expect_all(
            ("a lookup by the index", a("SELECT id FROM fans WHERE tidy(email) = 'ann@example.org'"), 1),
            ("inserting a duplicate", a("INSERT INTO fans VALUES (2, 'Ann@example.org')"), "23505"),
        )
