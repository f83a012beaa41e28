"""S2: `RETURN NEXT` of a NULL row gives NULL to a select list, where PostgreSQL gives a row of NULLs.

Seen on 782cca0b.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int, name text)",
           "CREATE FUNCTION blanks() RETURNS SETOF seats LANGUAGE plpgsql AS 'DECLARE r seats; BEGIN RETURN NEXT r; RETURN NEXT NULL; END'",
           "CREATE FUNCTION blank() RETURNS seats LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    expect_all(("in a select list", a.rows("SELECT blanks()::text"), [("(,)",), ("(,)",)]),
               ("in FROM", a.rows("SELECT * FROM blanks()"), [(None, None), (None, None)]),
               ("a single row", a("SELECT blank()::text"), None))
