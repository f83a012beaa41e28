"""S1: A dump puts a table before the text search configuration of its generated `tsvector`, so the restore fails and lacks the table with all its rows.

It takes a function that returns the table's rows, such as `search(text) RETURNS SETOF events`, since pg_dump writes functions, and what they need,
before configurations. psql then takes the rows for SQL, which costs the next table its rows too.
The same befalls a `RETURN` body, a parameter's default and a domain's check that name a user's configuration.

Promises: D97, D254, D266.
Cause: `CatalogView::address` in crates/sql/introspection/src/dependencies.rs gives `None` for a configuration, so `pg_depend` has no row on `pg_ts_config`.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and for a table that no function returns (the first case).
"""
from _dump import restored
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TEXT SEARCH CONFIGURATION words (COPY = english)")
    for table in "artists", "events":
        a.must(f"CREATE TABLE {table} (title text, stems tsvector GENERATED ALWAYS AS (to_tsvector('words', title)) STORED)",
               f"INSERT INTO {table} VALUES ('dancing')")
    a.must("CREATE FUNCTION search(q tsquery) RETURNS SETOF events LANGUAGE sql STABLE AS 'SELECT * FROM events WHERE stems @@ q'",
           "CREATE FUNCTION stems_of(t text) RETURNS text RETURN to_tsvector('words', t)::text",
           "CREATE DOMAIN phrase AS text CHECK (length(to_tsvector('words', VALUE)) > 0)")
    copy, errors = restored(s.url)
    expect_all(("the rows of a table that no function returns", copy("SELECT count(*) FROM artists"), 1),
               ("the rows of one that a function returns", copy("SELECT count(*) FROM events"), 1),
               ("a standard body", copy("SELECT stems_of('dancing')"), "'danc':1"),
               ("a domain", copy("SELECT 'dancing'::phrase"), "dancing"),
               ("the first error of the restore", errors[:1], []))
