"""S5: a loop's body may alter a table that a set-returning SQL function in the loop's query reads. PostgreSQL fails with 55006 while that function has not ended.

Seen on 255b9289. Here the function has read all its rows by then. To reject every such change would also reject those that PostgreSQL runs, since there it depends on how many rows the loop has fetched ahead.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE ab (id int PRIMARY KEY, n int, name varchar(9))", "CREATE TABLE cd (id int PRIMARY KEY, m int)", "INSERT INTO ab VALUES (1, 1, 'a')",
           "CREATE FUNCTION ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM ab'")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() LOOP ALTER TABLE ab ADD more int; END LOOP; END'", "55006"),
    ]))
