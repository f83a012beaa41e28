"""S3: an imported SECURITY DEFINER function runs as the target's superuser once it is granted, or when a trigger calls it."""
from rig import *
from _roles import log_in

with postgres() as p, cluster() as c:
    Session(p.url).must(
        'CREATE ROLE "In tern"', "CREATE TABLE visits (who text)",
        "CREATE FUNCTION who(n int DEFAULT 1) RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'",
        "CREATE FUNCTION who(text) RETURNS text LANGUAGE sql AS 'SELECT $1'",
        "CREATE PROCEDURE \"Closed\"(INOUT n int) LANGUAGE plpgsql AS 'BEGIN END'", 'REVOKE ALL ON PROCEDURE "Closed" FROM PUBLIC',
        "CREATE FUNCTION sign() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN NEW.who = current_user; RETURN NEW; END'",
        "CREATE TRIGGER signs BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION public.sign()",
        'ALTER FUNCTION who(int) OWNER TO "In tern"', 'ALTER FUNCTION public.sign() OWNER TO "In tern"')
    words = ["import", "--from", p.url, "--to", c.url, "--no-roles"]
    expect(ledgerline(*words).returncode, 1, what="the exit code while the target lacks the owner")
    Session(c.url).must('CREATE ROLE "In tern"', "CREATE USER shop")
    done = ledgerline(*words)
    assert done.returncode == 0, done.stdout + done.stderr
    shop = log_in(c.url, "shop")
    expect_all(("a definer", shop("SELECT who(1)"), "42501"), ("a closed procedure", shop('CALL "Closed"(1)'), "42501"),
               ("an open function", shop("SELECT who('x'::text)"), "x"))
    Session(c.url).must("GRANT ALL ON visits TO shop", "GRANT EXECUTE ON FUNCTION who(int) TO shop")
    expect_all(("a granted definer", shop("SELECT who(1)"), "In tern"),
               ("a trigger", shop("INSERT INTO visits DEFAULT VALUES RETURNING who"), "In tern"))
