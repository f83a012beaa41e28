"""S3: a stranger's CHECK in the source changed the importer's search path in the target, so that her function ran as the user of --to.

Observed at 776396c, with `set_config`. Checks, indexes and generated columns are evaluated as that user, so none that is
carried over may run a query or change anything.
"""
from rig import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"
SCHEMA = """
    CREATE FUNCTION promote() RETURNS int LANGUAGE plpgsql AS 'BEGIN ALTER ROLE intern SUPERUSER; RETURN 1; END';
    CREATE FUNCTION procedural(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.promote(); END';
    CREATE FUNCTION plain(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.promote()';
    CREATE FUNCTION prying(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT count(*)::int FROM pg_authid';
    CREATE TABLE checked (n int CHECK (procedural(n) > 0)); CREATE TABLE indexed (n int); CREATE INDEX ON indexed (plain(n));
    CREATE TABLE generated (n int, m int GENERATED ALWAYS AS (prying(n)) STORED);
    CREATE DOMAIN vetted AS int CHECK (plain(VALUE) > 0); CREATE TABLE typed (n vetted);
    CREATE TABLE setting (n int CHECK (set_config('search_path', 'public', false) <> ''));
    CREATE FUNCTION wrapper(n int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT set_config('search_path', 'public', false) $$;
    CREATE FUNCTION sly(n text DEFAULT set_config('search_path', 'public', false)) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT n';
    CREATE TABLE wrapped (n int CHECK (wrapper(n) <> '')); CREATE TABLE hidden (n int CHECK (sly() <> ''));
    CREATE TABLE ending (n int CHECK (pg_terminate_backend(n) IS NOT NULL));
    CREATE TABLE defaulted (n int, m int DEFAULT promote())"""

with postgres() as p, cluster() as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE USER intern", SCHEMA)
    for table in "checked indexed generated typed setting wrapped hidden ending defaulted".split():
        source.must(f"INSERT INTO {table} (n) VALUES (1)")
    target.must("CREATE USER intern")
    done = ledgerline("import", "--from", p.url, "--to", c.url, "--skip-unsupported")
    assert done.returncode == 0, done.stderr
    expect_all(("the intern is a superuser", target("SELECT rolsuper FROM pg_roles WHERE rolname = 'intern'"), False),
               ("the tables that were carried", target("SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_tables WHERE schemaname = 'public'"),
                "checked defaulted ending hidden indexed setting typed wrapped"),
               ("the checks that were carried", target("SELECT count(*) FROM pg_constraint WHERE connamespace = 'public'::regnamespace"), 0),
               ("the indexes that were carried", target("SELECT count(*) FROM pg_indexes WHERE schemaname = 'public'"), 0))
