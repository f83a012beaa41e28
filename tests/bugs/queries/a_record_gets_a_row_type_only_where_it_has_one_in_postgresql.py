"""S5: a function's `record` can be stored or passed as a row type, where PostgreSQL fails with 42846. A routine's variable of a row type fails with 42804 beside another value of that type.

Seen on 4f9b8974.
"""
from rig import *

BLOCK = "DO $$DECLARE r record; own seat := first(); BEGIN r := first(); {}; END$$"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TYPE seat AS (id int, label text)", "CREATE TABLE held (seat seat)", "INSERT INTO held VALUES (NULL)",
           "CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::text$$",
           "CREATE FUNCTION first() RETURNS seat LANGUAGE sql AS $$SELECT 1, 'a'::text$$",
           "CREATE FUNCTION id_of(seat) RETURNS int LANGUAGE sql AS 'SELECT $1.id'")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("UPDATE held SET seat = pair()", "42846"),
        ("CREATE VIEW ids AS SELECT id_of(pair())", "42846"),
        ("SELECT id_of((1, 'a'))", 1),
        ("SELECT id_of(q) FROM (SELECT 1, 'a'::text) q", 1),
        ("SELECT first() = pair()", True),
        (BLOCK.format("own := pair()"), -1),
        (BLOCK.format("UPDATE held SET seat = q.z FROM (SELECT r AS z) q"), -1),
        (BLOCK.format("EXECUTE 'SELECT id_of(z) FROM (SELECT $1 AS z) q' USING own"), -1),
        (BLOCK.format("UPDATE held SET seat = coalesce(seat, own)"), -1),
        (BLOCK.format("PERFORM own UNION SELECT first()"), -1),
    ]))
