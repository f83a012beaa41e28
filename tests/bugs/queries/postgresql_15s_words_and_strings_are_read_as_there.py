"""S2: statements are read by PostgreSQL 18's grammar, so a parameter called `json` or a column called `system_user` is a syntax error, and E'\\v' is another string.

PostgreSQL 15 takes all of them. For the same reason an import from 15 ends at "reading pg_dump's output", even with `--skip-unsupported`.

Promise: D50 (every statement gets PostgreSQL 15's answer and SQLSTATE, or is refused with 0A000).

Cause: `parse_here` (crates/sql/parser/src/lib.rs) and `schema::translate` (crates/operate/import/src/schema.rs) use libpg_query 18.
Only its numbers are put back to those of 15 (`check_numbers`), and not its new keywords or its new escape.

Seen: 3 of 3. Control: it holds with ON_POSTGRES=1, on PostgreSQL 15.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server(gateways=1) as s:
    one = Session(s.url)
    assert one("SHOW server_version").startswith("15"), "this is about PostgreSQL 15"
    expect_all(*[(text, one(text), wanted, "0A000") for text, wanted in [
        (r"SELECT E'\very'", "very"),
        ("CREATE TABLE accounts (id int, system_user bool DEFAULT true); INSERT INTO accounts VALUES (1) RETURNING system_user", True),
        ("CREATE FUNCTION size(json text) RETURNS int LANGUAGE sql AS 'SELECT length($1)'; SELECT size('[]')", 2),
        ("CREATE FUNCTION report() RETURNS TABLE (json text) LANGUAGE sql AS $$ SELECT '[]' $$; SELECT report()", "[]"),
        ("""CREATE FUNCTION json_value(jsonb, text) RETURNS text LANGUAGE sql AS 'SELECT $1 ->> $2'; SELECT json_value('{"a": 1}', 'a')""", "1")]])
