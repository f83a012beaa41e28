"""S1: A standby that takes over by plan must have every commit, with the schema, the roles and the sequences, and the old primary must take no more.

Before release 0.4 there was no standby.
"""
# Slow set: takes long.
from _machines import answer_at
from _standby import pair
from rig import Session, expect_all

QUERIES = ["SELECT * FROM orders ORDER BY id", "SELECT * FROM scraps", "SELECT count(*), md5(string_agg(md5(body), '' ORDER BY id)) FROM letters",
           "SELECT id FROM orders WHERE note = 'new' ORDER BY 1", "SELECT has_table_privilege('clerk', 'orders', 'SELECT')"]

with pair() as p:
    old, late = Session(p.primary.url), Session(p.primary.urls[1])
    old.must("CREATE TABLE orders (id serial PRIMARY KEY, total int); CREATE TABLE scraps (n int PRIMARY KEY)",
             "INSERT INTO orders (total) SELECT generate_series(1, 1000); INSERT INTO scraps SELECT generate_series(1, 1000)")
    p.start("restore")
    p.start("backup")
    p.await_standby()
    wrong = p.primary.do("promote", "--from", p.archive)
    old.must("TRUNCATE scraps; INSERT INTO scraps VALUES (7)", "DELETE FROM orders WHERE id % 3 = 0", "UPDATE orders SET total = total + 1",
             "ALTER TABLE orders ADD note text DEFAULT 'old'", "CREATE INDEX ON orders (note)", "CREATE ROLE clerk; GRANT SELECT ON orders TO clerk",
             "CREATE TABLE letters (id int PRIMARY KEY, body text)", "INSERT INTO letters SELECT n, repeat(n::text, 2000000) FROM generate_series(1, 15) n")
    p.start("restore")
    p.start("backup")
    old.must("INSERT INTO orders (note) VALUES ('new')")
    late.must("BEGIN", "UPDATE orders SET total = 0 WHERE id = 1")
    closed = answer_at(p.standby.url, "SELECT count(*) FROM orders")
    p.primary.do("demote", "--to", p.archive).check_returncode()
    refusals = late("COMMIT"), old("DELETE FROM scraps")
    p.promote().check_returncode()
    new = Session(p.standby.url)
    expect_all(("promoting the primary", wrong.returncode, 1), ("a read before the promotion", isinstance(closed, int), False),
               ("writes at the old primary", refusals, ("25006", "25006")), ("promoting again", p.promote().returncode, 0),
               ("the two commands' ends", [it.wait(30) for it in p.commands.values()], [0, 0]),
               *[(query, new.rows(query), list(Session(p.primary.url).connection.execute(query))) for query in QUERIES],
               ("a new order's id is unused", new("INSERT INTO orders DEFAULT VALUES RETURNING id > 1001"), True))
