"""S2: a statement that is silently run again takes currval and lastval from its own discarded run, and so stores a reference to the wrong row.

At PostgreSQL's READ COMMITTED any function with FOR UPDATE is run twice, so the second case needs no rival.
Cause: `Context::sequence_values` is no part of what `Context::mark` and `go_back_to` (crates/sql/executor/src/context.rs) save and restore, nor
of what a retried transaction starts from.
Fix: restore it wherever a statement, a script or a pipeline is run again.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, note text)", "INSERT INTO seats VALUES (1, '')", "CREATE TABLE orders (id serial PRIMARY KEY)",
           "CREATE TABLE lines (id serial PRIMARY KEY, order_id bigint, seat int REFERENCES seats)", "SELECT setval('lines_id_seq', 500)", """
        CREATE FUNCTION add_line() RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE latest bigint := lastval();
        BEGIN PERFORM FROM seats WHERE id = 1 FOR UPDATE; INSERT INTO lines (order_id, seat) VALUES (latest, 1); RETURN latest; END $$""")
    b.must("BEGIN", "SELECT * FROM seats FOR UPDATE", "UPDATE seats SET note = 'b'")
    first = a("INSERT INTO orders DEFAULT VALUES RETURNING id")
    waited = a.waiting("INSERT INTO lines (order_id, seat) SELECT latest, 1 FROM lastval() AS latest RETURNING order_id")
    b.must("COMMIT")
    waited = waited.result(10)
    second = a("INSERT INTO orders DEFAULT VALUES RETURNING id")
    expect_all(("the order of a line that waited for its seat", waited, first), ("the order of a line added by a function", a("SELECT add_line()"), second))
