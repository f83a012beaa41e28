"""S1: a cut-over opens the target although the sides differ, or leaves a way to write to the source.

It is made by an owner who is no superuser, and then by a superuser.
"""
from rig import *
from _import import Import

WRITES = ["INSERT INTO orders VALUES (9)", "INSERT INTO early VALUES (0)", "DELETE FROM orders", "TRUNCATE early"]


def overriding(url, write, *settings):
    session = Session(url)
    session.must("SET default_transaction_read_only = off", *settings)
    return session(write)


with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE ROLE keeper LOGIN REPLICATION IN ROLE pg_signal_backend")
    for user in ["keeper", "postgres"]:
        Session(p.url).must(f"CREATE DATABASE of_{user} OWNER {user}")
        Session(c.url).must(f"CREATE DATABASE of_{user}")
        as_superuser, new = (url.rsplit("/", 1)[0] + f"/of_{user}" for url in (p.url, c.url))
        old = as_superuser.replace("postgres@", f"{user}@")
        Session(old).must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                          "CREATE TABLE early PARTITION OF orders DEFAULT", "INSERT INTO orders VALUES (1), (2)")
        with Import(old, new) as moving:
            if user == "keeper":
                stubborn = Session(as_superuser)
                expect(moving.cut_over(), False, what="the cut-over has succeeded beside a session that it cannot end")
                Session(p.url).must(f"SELECT pg_terminate_backend({stubborn('SELECT pg_backend_pid()')}, 30000)")
            assert overriding(new, "DELETE FROM orders WHERE id = 2") == 1
            expect(moving.cut_over(), False, what="the cut-over has succeeded although the sides differ")
            assert "the two sides differ" in moving.answer.stderr, moving.answer.stderr
        expect_all(("a write to the source", Session(old)("INSERT INTO orders VALUES (3)"), 1),
                   ("a write to the target", Session(new)("INSERT INTO orders VALUES (4)"), "25006"),
                   ("the slots", Session(old)("SELECT count(*) FROM pg_replication_slots"), 1))
        assert overriding(new, "INSERT INTO orders VALUES (2)") == 1
        done = ledgerline("import", "--from", old, "--to", new, "--cut-over", timeout=90)
        assert done.returncode == 0, done.stderr
        expect_all(("the orders", Session(new)("SELECT count(*) FROM orders"), 3),
                   *((write, overriding(old, write), "25006") for write in WRITES),
                   *((f"as a replica, {write}", overriding(as_superuser, write, "SET session_replication_role = replica"), "25006")
                     for write in WRITES))
        if user == "postgres":
            expect(overriding(old, "CREATE TABLE late (id int)"), "25006", what="a new table in the source")
        Session(old).must(done.stderr.split("This would open it again:\n")[1].splitlines()[0])
        expect(Session(old)("INSERT INTO orders VALUES (5)"), 1, what="a write to the source that was opened by hand")
