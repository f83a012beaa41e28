"""S3: after an import, a trigger that a stranger had on her own table ran as the user of --to whenever a foreign key's action changed that table.

Observed at 776396c. The action runs as the table's owner, as in PostgreSQL, and owners were not carried over.
"""
from rig import *
from _roles import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE USER intern", "GRANT CREATE ON SCHEMA public TO intern", "CREATE TABLE carts (id int PRIMARY KEY)",
                        "CREATE TABLE prices AS SELECT 9900 AS cents", "INSERT INTO carts VALUES (1)", "GRANT REFERENCES ON carts TO intern")
    log_in(p.url, "intern").must(
        "CREATE TABLE notes (cart int REFERENCES carts ON DELETE CASCADE)", "INSERT INTO notes VALUES (1)",
        "CREATE FUNCTION cheapen() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE prices SET cents = 1; RETURN OLD; END'",
        "CREATE TRIGGER cheapen BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION cheapen()")
    target = Session(c.url)
    checked = ledgerline("import", "--from", p.url, "--to", c.url, "--no-roles", "--check")
    expect('"intern"' in checked.stdout and checked.returncode != 0, True, what="the check asks for the intern's role")
    target.must("CREATE USER intern", "CREATE USER shop")
    done = ledgerline("import", "--from", p.url, "--to", c.url, "--no-roles")
    assert done.returncode == 0, done.stderr
    target.must("GRANT ALL ON carts TO shop")
    log_in(c.url, "shop")("DELETE FROM carts")
    expect(target("SELECT cents FROM prices"), 9900, what="the price, which neither the intern nor the shop may change")
