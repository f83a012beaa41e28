"""S3: a role without USAGE on the schema of pgcrypto can still compute its hashes, through a function in a generated column or a check. That shows it no stored data.

Seen on d7c49732. `require_home_of_built_in` does not ask in the body of a function in a table's expression, which must mean the same for every writer.
Fix: ask whoever makes the expression.
"""
from rig import *
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "CREATE EXTENSION pgcrypto SCHEMA tools")
    eve = log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off", "CREATE FUNCTION hash(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$")
    assert eve("SELECT hash('a')") == "42501"
    expect_all(*((column, eve(f"CREATE TABLE {table} (name text, {column}); INSERT INTO {table} VALUES ('Ann')"), "42501") for table, column in [
        ("fans", "hashed bytea GENERATED ALWAYS AS (hash(name)) STORED"), ("guests", "CHECK (hash(name) <> '')")]))
