"""S1: REINDEX reports success and does nothing, so an index on a function that has been replaced stays wrong for good.

docs/sql.md says that REINDEX "could change no answer". But CREATE OR REPLACE FUNCTION is allowed under an index, and in PostgreSQL
REINDEX is the step that must follow. Here a unique index then admits duplicates, and a deleted row leaves its entry, after which
scans fail with XX001. `Editor::reindex` (crates/sql/executor/src/ddl.rs) should give such an index new storage and a `Task::Fill`,
or else `check_stored_calls` should rebuild it, or refuse, when the function is replaced.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)'",
           "CREATE TABLE fans (id int PRIMARY KEY, name text)", "CREATE UNIQUE INDEX by_name ON fans (plain(name))",
           "INSERT INTO fans VALUES (1, 'Ann'), (2, 'Bob')")
    for step in "CREATE OR REPLACE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))'", "REINDEX INDEX by_name":
        if Session(s.url)(step) == "0A000":
            sys.exit(0)
    a = Session(s.url)
    a.must("SET enable_seqscan = off")
    expect_all(("a row by the index", a("SELECT id FROM fans WHERE plain(name) = 'ann'"), 1),
               ("a duplicate", a("INSERT INTO fans VALUES (3, 'Ann')"), "23505"),
               ("a delete", a("DELETE FROM fans WHERE id = 2"), 1),
               ("a scan after it", a("SELECT min(name) FROM fans WHERE plain(name) > ''"), "Ann"))
