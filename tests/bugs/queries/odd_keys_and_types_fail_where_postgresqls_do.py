"""S5: a few rare statements succeed, or fail only at commit, where PostgreSQL fails at once. An example is a deferred `ON DELETE SET DEFAULT` whose default is the deleted key. No orphan or wrong value is left.

Seen on 4f9b8974. That a function of a row could not be called as `row.function` is mended.

- ON DELETE SET DEFAULT whose default is the deleted key is checked at once in PostgreSQL, even if the key is deferred.
- PostgreSQL cannot cascade an update to a key that names one column twice.
- A row that a function returns must have the type modifiers of its result. Here it is converted.
- `trunc` of an untyped literal is ambiguous in PostgreSQL, which also has that function for MAC addresses.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE shows (id int PRIMARY KEY)", "INSERT INTO shows VALUES (1)",
           "CREATE TABLE seats (show int DEFAULT 1 REFERENCES shows ON DELETE SET DEFAULT INITIALLY DEFERRED)", "INSERT INTO seats VALUES (1)",
           "CREATE TABLE squares (x int, y int, PRIMARY KEY (x, y))", "INSERT INTO squares VALUES (1, 1)",
           "CREATE TABLE diagonal (n int, FOREIGN KEY (n, n) REFERENCES squares ON UPDATE CASCADE)", "INSERT INTO diagonal VALUES (1)",
           "CREATE TYPE tag AS (label varchar(3), id int)",
           "CREATE FUNCTION wide() RETURNS tag LANGUAGE plpgsql AS $$BEGIN RETURN ROW('a'::varchar(9), 1); END$$",
           "CREATE FUNCTION area(squares) RETURNS int LANGUAGE sql AS 'SELECT $1.x * $1.y'")
    for text, wanted in [("DELETE FROM shows", "23503"), ("UPDATE squares SET x = 2, y = 2", "42601"), ("SELECT wide()", "42804"), ("SELECT trunc('2.5')", "42725"),
                         ("SELECT squares.area FROM squares", 1)]:
        a.must("BEGIN")
        cases.append((text, a(text), wanted))
        a.must("ROLLBACK")
    expect_all(*cases)
