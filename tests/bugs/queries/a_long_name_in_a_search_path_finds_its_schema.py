"""S2: a schema's name of more than 63 bytes is cut short by CREATE SCHEMA but not within a search path given as a string, so a tenant silently uses the tables of `public`.

`split_identifiers` in crates/sql/parser/src/lib.rs does not truncate. `nextval('…')` and `'…'::regclass` fail for the same reason.
Fix: truncate each part as the lexer does.
"""
# Expected to fail until its bug is fixed.
from rig import *

NAME = "tenant_" + "0123456789abcdef" * 4

with server() as s:
    sql = Session(s.url)
    sql.must(f"CREATE SCHEMA {NAME}", f"CREATE TABLE {NAME}.notes AS SELECT 'the tenant''s' AS whose", "CREATE TABLE public.notes AS SELECT 'shared' AS whose")
    if sql("SELECT set_config('search_path', %s, false)", [f"{NAME}, public"]) != "0A000":
        expect(sql("SELECT whose FROM notes"), "the tenant's")
