"""S5: the operator repeats the source's `ALTER COLUMN … TYPE` or `ADD COLUMN` in the target, and the cut-over is still refused, whatever its flags.

Promises D377 and D378. This describes commit c96dcb13. It is new: 0.4.0 cuts over.
After such a change PostgreSQL prints the column's checks and indexes, or a view with column aliases, differently, and Ledgerline does
not. `catalogs::compare` takes that for a change that the target lacks. The operator must drop those objects, or spell them otherwise.
Seen every time. With CONTROL=1 the table has no such objects.
"""
from _import import Import
from rig import *

OBJECTS = """ALTER TABLE users ADD CHECK (credit > 0); CREATE UNIQUE INDEX ON users (lower(email));
             CREATE VIEW short AS SELECT a FROM users u (a, b, c)"""
CHANGE = "ALTER TABLE users ALTER email TYPE text, ALTER credit TYPE numeric; ALTER TABLE users ADD note text"

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE users (id int PRIMARY KEY, email varchar(50), credit int)", "INSERT INTO users VALUES (1, 'a@b', 1)")
    if not os.environ.get("CONTROL"):
        source.must(OBJECTS)
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        Session(c.url).must("SET default_transaction_read_only = off", CHANGE)
        source.must(CHANGE)
        expect(moving.cut_over("--accept-schema-changes", "--skip-unsupported"), True, what="the cut-over")
    expect(Session(c.url)("SELECT email FROM users"), "a@b")
