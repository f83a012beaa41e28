"""S2: an import once left out owners, collations and routines that commit, and said so. Now that it carries them, they must mean the same.

The reproductions of those times either import with `--no-roles`, or only require that the check is silent.
"""
from _roles import log_in
from rig import Session, cluster, expect_all, ledgerline, postgres

with postgres() as p, cluster() as c:
    Session(p.url).must(
        "CREATE USER intern", "CREATE USER shop", "GRANT CREATE ON SCHEMA public TO intern", "CREATE TABLE prices AS SELECT 9900 AS cents",
        "CREATE TABLE carts (id int PRIMARY KEY)", "INSERT INTO carts VALUES (1)", "GRANT REFERENCES ON carts TO intern", "GRANT ALL ON carts TO shop",
        "CREATE COLLATION \"de-x-icu\" (PROVIDER = icu, LOCALE = 'sv')", 'CREATE TABLE namesake (name text COLLATE public."de-x-icu")',
        "INSERT INTO namesake VALUES ('ä'), ('z')", "GRANT SELECT ON namesake TO shop",
        "CREATE FUNCTION defer() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; RETURN 1; END'",
        "CREATE PROCEDURE finish(INOUT n int, OUT m int) LANGUAGE plpgsql AS 'BEGIN COMMIT; m := n + 1; END'")
    log_in(p.url, "intern").must(
        "CREATE TABLE notes (cart int REFERENCES carts ON DELETE CASCADE)", "INSERT INTO notes VALUES (1)",
        "CREATE FUNCTION cheapen() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE prices SET cents = 1; RETURN OLD; END'",
        "CREATE TRIGGER cheapen BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION cheapen()",
        "CREATE FUNCTION who() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'",
        "CREATE PROCEDURE closed() LANGUAGE plpgsql AS 'BEGIN END'", "REVOKE ALL ON PROCEDURE closed FROM PUBLIC",
        "CREATE TABLE visits (who text)", "GRANT ALL ON visits TO shop",
        "CREATE FUNCTION sign() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN NEW.who = current_user; RETURN NEW; END'",
        "CREATE TRIGGER signs BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION public.sign()")
    done = ledgerline("import", "--from", p.url, "--to", c.url)
    assert done.returncode == 0, done.stdout + done.stderr
    for side, url in (("source", p.url), ("target", c.url)):
        shop = log_in(url, "shop")
        expect_all((f"a definer in the {side}", shop("SELECT who()"), "intern"), ("a closed procedure", shop("CALL closed()"), "42501"),
                   ("a definer's trigger", shop("INSERT INTO visits DEFAULT VALUES RETURNING who"), "intern"),
                   ("a cascade into the intern's trigger", shop("DELETE FROM carts"), "42501"),
                   ("the price", Session(url)("SELECT cents FROM prices"), 9900),
                   ("Swedish order under a German name", shop("SELECT string_agg(name, '' ORDER BY name) FROM namesake"), "zä"),
                   ("SET CONSTRAINTS", shop("SELECT defer()"), 1), ("COMMIT", shop.rows("CALL finish(1, NULL)"), [(1, 2)]))
