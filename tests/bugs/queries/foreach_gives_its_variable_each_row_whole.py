"""S2: FOREACH over an array of rows puts each whole row into the first field of its variable. So a text field reads `(a,1)` for `a`, and the other fields are NULL.

Seen on 4f9b8974. An element is assigned as if it were a query's row with one column. The documents list such a loop as refused, but it runs.
"""
from rig import *

FUNCTION = """CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
DECLARE item {}; trail text := ''; BEGIN FOREACH item IN ARRAY {} LOOP trail := concat(trail, {}, ';'); END LOOP; RETURN trail; END$$; SELECT f()"""
SEATS = "ARRAY[('a', 1), ('b', 2)]::seat[]"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TYPE seat AS (label text, id int)", "CREATE TABLE t (label text, id int)", "INSERT INTO t VALUES ('a', 1)")
    expect_all(*((case, a(FUNCTION.format(*case)), wanted) for *case, wanted in [
        ("seat", SEATS, "item.label, item.id", "a1;b2;"),
        ("record", SEATS, "item.label, item.id", "a1;b2;"),
        ("t%ROWTYPE", "(SELECT array_agg(t) FROM t)", "item.label, item.id", "a1;"),
        ("record", "ARRAY[(1, 2), (3, 4)]", "item", "(1,2);(3,4);"),
        ("seat", "ARRAY[('a', 1), NULL]::seat[]", "item", "(a,1);;"),
        ("text", SEATS, "item", "(a,1);(b,2);"),
        ("int", "ARRAY[[1.4, NULL], [2.6, 4]]", "item", "1;;3;4;"),
    ]))
