"""S5: a superuser draws numbers in a closed source. Once no sequence gives any, opening the source or importing it again must find each as it was.

This describes commit 782cca0.
"""
from rig import *
from _import import Import

OPTIONS = ["", "INCREMENT -1", "INCREMENT 7 START 50 CACHE 20", "AS smallint MINVALUE -32768", "MINVALUE 1 MAXVALUE 2 CYCLE", "INCREMENT -3 MAXVALUE 9 START 5",
           "INCREMENT -1 MAXVALUE 9223372036854775807"]
DEFINITIONS = "SELECT sequencename, start_value, min_value, max_value, increment_by, cycle, last_value FROM pg_sequences ORDER BY 1"
WRITABLE = {"options": "-c default_transaction_read_only=off"}

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must("CREATE ROLE keeper LOGIN REPLICATION IN ROLE pg_signal_backend")
    for user in ["postgres", "keeper"]:
        Session(p.url).must(f"CREATE DATABASE of_{user} OWNER {user}")
        Session(c.url).must(f"CREATE DATABASE of_{user}", f"CREATE DATABASE again_{user}")
        superusers, first, second = (url.rsplit("/", 1)[0] + f"/{name}_{user}" for url, name in [(p.url, "of"), (c.url, "of"), (c.url, "again")])
        old = superusers.replace("postgres@", f"{user}@")
        source = Session(old)
        source.must("""CREATE TABLE "fan's" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)""", "CREATE SEQUENCE set_back START 90", "SELECT setval('set_back', 3)")
        for number, options in enumerate(OPTIONS):
            for draws in range(3):
                source.must(f"CREATE SEQUENCE s_{number}_{draws} {options}", f"SELECT nextval('s_{number}_{draws}') FROM generate_series(1, {draws})")
        before = source.rows(DEFINITIONS)
        with Import(old, first) as moving:
            assert moving.cut_over() and moving.process.returncode == 0
            how_to_open = moving.said().split("This would open it again:\n")[1].splitlines()[0]
        with contextlib.closing((late := Session(superusers, **WRITABLE)).connection):
            expect_all(*((name, late("SELECT nextval(quote_ident(%s))", [name]), "2200H") for name, *_ in before))
        expect(Session(old, **WRITABLE)("SELECT nextval('s_0_0')"), "2200H" if user == "postgres" else "42501", what="a number for the import's user")
        again = ledgerline("import", "--from", old, "--to", second)
        assert again.returncode == 0, again.stdout + again.stderr
        expect([row[:-1] for row in Session(second).rows(DEFINITIONS)], [row[:-1] for row in before], what="the sequences of a second import")
        Session(old).must(how_to_open)
        expect(Session(old).rows(DEFINITIONS), before, what="the sequences of the open source")
        draw = "SELECT nextval(quote_ident(%s))"
        expect_all(*((name, Session(old)(draw, [name]), Session(first)(draw, [name])) for name, *_ in before))
