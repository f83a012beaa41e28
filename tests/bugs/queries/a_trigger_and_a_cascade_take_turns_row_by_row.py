"""S2: an AFTER trigger whose name sorts before RI_… fires for all of a statement's rows before any cascade, so it sees children that PostgreSQL has removed by then.

Observed at 776396c. PostgreSQL fires each row's triggers, those of foreign keys among them, before the next row's.

Fix: enforce foreign keys row by row if such a trigger exists.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE)", "CREATE TABLE seen (lines bigint)",
             "INSERT INTO orders VALUES (1), (2)", "INSERT INTO lines VALUES (1), (2)",
             "CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen SELECT count(*) FROM lines; RETURN NULL; END'",
             'CREATE TRIGGER "Look" AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION look()')
    if one("DELETE FROM orders") != "0A000":
        expect(one.rows("TABLE seen ORDER BY 1"), [(1,), (2,)], what="the lines that the two firings saw")
