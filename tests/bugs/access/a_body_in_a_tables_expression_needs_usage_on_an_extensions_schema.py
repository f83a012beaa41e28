"""S3: a role without USAGE on an extension's schema calls it through a nested or replaced function, an index or a domain.

Seen on d7c49732. Nobody was asked for the schemas that the body of a function in a table's expression names.
"""
from rig import *
from _roles import *


def function(name, body):
    return f"CREATE OR REPLACE FUNCTION {name}(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT {body}$$"


HASH, PLAIN = "tools.digest($1, 'md5')", "convert_to($1, 'UTF8')"

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "CREATE EXTENSION pgcrypto SCHEMA tools")
    eve, other = log_in(s.url, "eve"), log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off", function("hash", HASH), function("nested", "hash($1)"), function("bare", "digest($1, 'md5')"),
             function("indexed", PLAIN), function("tested", PLAIN), function("passing", PLAIN), function("kept", PLAIN),
             "CREATE TABLE fans (name text, age int)", "INSERT INTO fans VALUES ('Ann', 1)", "CREATE INDEX ON fans (indexed(name))",
             "CREATE DOMAIN word AS text CHECK (tested(VALUE) <> '')", "CREATE DOMAIN term AS text CHECK (kept(VALUE) <> '')",
             "CREATE TABLE words (word term, uses int)", "INSERT INTO words VALUES ('a')")
    other.must("CREATE TEMP TABLE scratch (name text, hashed bytea GENERATED ALWAYS AS (passing(name)) STORED)")
    cases = [(text, eve(text), "42501") for call in ["hash", "nested", "bare"] for text in [
        f"ALTER TABLE fans ADD hashed bytea GENERATED ALWAYS AS ({call}(name)) STORED", f"ALTER TABLE fans ADD CHECK ({call}(name) <> '')",
        f"CREATE INDEX ON fans ({call}(name))", f"CREATE INDEX ON fans (name) WHERE {call}(name) <> ''",
        f"CREATE DOMAIN hashed AS text CHECK ({call}(VALUE) <> ''); SELECT 'a'::hashed"]]
    cases += [(text, eve(text), "42501") for text in [function("indexed", HASH), function("indexed", "nested($1)"), function("kept", HASH)]]
    eve.must(function("tested", HASH), function("passing", HASH))
    cases += [(text, eve(text), wanted) for text, wanted in [
        ("SELECT 'a'::word", "42501"), ("ALTER TABLE words ADD other word DEFAULT 'b'", "42501"),
        ("SELECT word FROM words", "a")]]
    cases += [("another session's table", other("INSERT INTO scratch VALUES ('Ann')"), "42501")]

    admin.must("GRANT USAGE ON SCHEMA tools TO eve")
    eve.must(function("indexed", HASH), function("kept", HASH), "PREPARE add AS INSERT INTO fans VALUES ('Bob', 2)", "EXECUTE add", "SELECT 'a'::word")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve")
    cases += [(f"once it is revoked: {text}", eve(text), wanted) for text, wanted in [
        ("EXECUTE add", "42501"), ("UPDATE fans SET name = 'Cy'", "42501"), ("SELECT count(*) FROM fans", 2), ("UPDATE fans SET age = 3", 2),
        ("UPDATE words SET uses = 1", 1), ("UPDATE words SET word = 'b'", "42501"), ("INSERT INTO words VALUES ('b')", "42501"),
        ("ALTER TABLE fans ADD town text", -1), ("DELETE FROM fans WHERE name = 'Ann'", 1)]]
    admin.must("SET enable_seqscan = off")
    expect_all(*cases, ("the entry is everybody's", admin("SELECT name FROM fans WHERE indexed(name) = tools.digest('Bob', 'md5')"), "Bob"))
