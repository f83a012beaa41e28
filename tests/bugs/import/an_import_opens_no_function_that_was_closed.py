"""S3: after an import, a SECURITY DEFINER function that only its owner could call belongs to the superuser and can be called by anybody.

docs/import.md admits that owners and privileges are not carried over, and says to "grant rights" afterwards. That sounds as if all were closed, but functions are open to PUBLIC by default.
crates/operate/import/src/schema.rs, `dump`, passes --no-owner and --no-privileges, and so loses the REVOKE.
Fix: revoke EXECUTE from PUBLIC wherever the source does, and refuse or flag SECURITY DEFINER functions, whose owner changes.
"""
# Expected to fail until its bug is fixed.
from rig import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster() as c:
    Session(source.url).must(
        "CREATE ROLE tools", "CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, '4111')",
        "CREATE FUNCTION run(command text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'",
        "ALTER FUNCTION run OWNER TO tools", "REVOKE ALL ON FUNCTION run FROM PUBLIC")
    imported = ledgerline("import", "--from", source.url, "--to", c.url)
    if imported.returncode != 0:
        assert "run" in imported.stdout + imported.stderr, imported.stderr
    else:
        Session(c.url).must("CREATE USER visitor")
        visitor = Session(c.url, user="visitor")
        visitor("SELECT run('GRANT SELECT ON cards TO visitor')")
        expect(visitor("SELECT number FROM cards"), "42501", what="what a role with no rights reads")
