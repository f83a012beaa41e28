"""S3: after an import, a SECURITY DEFINER function that any user of the source made runs as the target's superuser, and every role may call it.

The importer leaves out owners and privileges (crates/operate/import/src/schema.rs), and says so. For tables that closes them. For such a function it
opens it: `REVOKE … FROM PUBLIC` is lost, and the owner becomes the user of `--to`. Nothing names these functions, neither `--check` nor docs/import.md.

Fix: revoke EXECUTE from PUBLIC on each such function and list them, or refuse them unless the operator names an owner.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster() as c:
    Session(source.url).must("CREATE USER intern", "GRANT CREATE ON SCHEMA public TO intern",
                             "CREATE TABLE secret (k int PRIMARY KEY, v text)", "INSERT INTO secret VALUES (1, 'classified')")
    log_in(source.url, "intern").must("""CREATE FUNCTION ask(query text, OUT answer text) SECURITY DEFINER LANGUAGE plpgsql AS
                                         $$ BEGIN EXECUTE query INTO answer; END $$""", "REVOKE ALL ON FUNCTION ask FROM PUBLIC")
    imported = ledgerline("import", "--from", source.url, "--to", c.url)
    assert imported.returncode == 0 or "ask" in imported.stdout + imported.stderr, imported.stderr
    Session(c.url).must("CREATE USER shop")
    expect(log_in(c.url, "shop")("SELECT ask('SELECT v FROM secret')") == "classified", False, what="a new role with no grant has read the table")
