"""S3: a role calls an extension's functions without USAGE on their schema.

Seen on 255b9289. They are built in, and so were no objects whose schema is asked for.
"""
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "CREATE EXTENSION pgcrypto SCHEMA tools",
               "CREATE TABLE fans (name text, salt bytea DEFAULT tools.gen_random_bytes(4) CHECK (tools.digest(salt, 'md5') <> ''))",
               "CREATE INDEX ON fans (tools.digest(name, 'md5'))", "CREATE VIEW hashes AS SELECT length(tools.digest('x', 'md5'))",
               "CREATE FUNCTION lent() RETURNS int SECURITY DEFINER LANGUAGE sql AS $$SELECT length(tools.digest('x', 'md5'))$$",
               "CREATE FUNCTION plain() RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT length(tools.digest('x', 'md5'))$$",
               "CREATE FUNCTION hmac(text, text, text) RETURNS int LANGUAGE sql AS 'SELECT 7'",
               "GRANT SELECT ON hashes TO eve", "ALTER TABLE fans OWNER TO eve")
    eve = log_in(s.url, "eve")
    eve.must("SET search_path = public, tools")
    CALL = "SELECT length(tools.digest('x', 'md5'))"
    cases = [(text, eve(text), wanted) for text, wanted in [
        (CALL, "42501"), ("SELECT digest('x', 'md5')", "42883"), ("SELECT * FROM tools.gen_random_bytes(1)", "42501"),
        ("SELECT tools.gen_random_uuid()", "42501"), ("SELECT plain()", "42501"), (f"CREATE VIEW mine AS {CALL}", "42501"),
        ("CREATE TABLE own (salt bytea DEFAULT tools.gen_random_bytes(4))", "42501"),
        ("CREATE INDEX ON fans (tools.digest(name, 'sha1'))", "42501"), ("ALTER TABLE fans ADD CHECK (tools.digest(name, 'sha1') <> '')", "42501"),
        ("SELECT gen_random_uuid() IS NULL", False), ("SELECT hmac('a', 'b', 'md5')", 7), ("SELECT lent()", 16), ("TABLE hashes", 16),
        ("INSERT INTO fans VALUES ('Ann')", 1), ("ALTER TABLE fans ADD age int", -1), ("ALTER TABLE fans RENAME name TO who", -1)]]
    admin.must("GRANT USAGE ON SCHEMA tools TO eve")
    cases += [("with the right", eve(CALL), 16), ("a bare name with it", eve("SELECT length(digest('x', 'md5'))"), 16)]
    eve.must(f"PREPARE hash AS {CALL}", "EXECUTE hash")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve")
    expect_all(*cases, ("once it is revoked", eve(CALL), "42501"), ("a prepared call then", eve("EXECUTE hash"), "42501"))
