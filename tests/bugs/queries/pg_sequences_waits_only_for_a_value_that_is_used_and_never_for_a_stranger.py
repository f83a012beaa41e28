"""S4: a reader of `pg_sequences` must not be held up by a change of a sequence whose value it does not use, or by any role that can create one.

PostgreSQL computes the value of every row that the view gives, and waits for anybody. So this does not hold there.
"""
from rig import *

with cluster() as s:
    a, b, stranger = Session(s.url), Session(s.urls[-1]), Session(s.url)
    a.must("CREATE SEQUENCE tickets", "CREATE SEQUENCE other", "SELECT nextval('tickets'), nextval('other')",
           "CREATE ROLE stranger", "CREATE SCHEMA den AUTHORIZATION stranger", "SET lock_timeout = 300")
    stranger.must("SET ROLE stranger", "CREATE SEQUENCE den.bait", "SELECT nextval('den.bait')", "BEGIN", "ALTER SEQUENCE den.bait RESTART 9")
    b.must("BEGIN", "ALTER SEQUENCE tickets RESTART 50", "SELECT nextval('tickets')")
    value_of = "SELECT last_value FROM pg_sequences WHERE sequencename = '{}'".format
    cases = [(text, a(text), wanted) for text, wanted in [
        (value_of("tickets"), "55P03"),
        (value_of("other"), 1),
        ("SELECT count(*) FROM (SELECT * FROM pg_sequences) s", 3),
        ("SELECT last_value FROM pg_sequences JOIN pg_class c ON relname = sequencename WHERE c.oid = 'other'::regclass", 1),
        (value_of("bait"), 1),
    ]]
    cases += [("its own change", b(value_of("tickets")), 50), ("the stranger's commit", stranger("COMMIT"), -1)]
    a.must("RESET lock_timeout")
    waiting = a.waiting(value_of("tickets"))
    cases += [("the commit", b("COMMIT"), -1), ("after a commit", waiting.result(), 50)]
    b.must("BEGIN", "ALTER SEQUENCE tickets RESTART 90")
    a.must("BEGIN READ ONLY")
    waiting = a.waiting(value_of("tickets"))
    b.must("ROLLBACK")
    cases += [("after a rollback", waiting.result(), 50), ("a change beside that reader", b("ALTER SEQUENCE other RESTART 7"), -1)]
    expect_all(*cases)
