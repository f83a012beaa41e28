"""S2: ON UPDATE CASCADE fires no `UPDATE OF` trigger of a generated column that follows from the key, although that column changes.

Promise: D50.
Cause: an action counts only the key's own columns as set.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE shows (id int PRIMARY KEY)", "CREATE TABLE audit (level text)",
                 "CREATE TABLE tickets (show int REFERENCES shows ON UPDATE CASCADE, code int GENERATED ALWAYS AS (show * 2) STORED)",
                 "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_LEVEL); RETURN NULL; END'",
                 *(f"CREATE TRIGGER of_{level} AFTER UPDATE OF code ON tickets FOR EACH {level} EXECUTE FUNCTION note()" for level in ("ROW", "STATEMENT")),
                 "INSERT INTO shows VALUES (1)", "INSERT INTO tickets VALUES (1)", "UPDATE shows SET id = 2")
    expect(session.rows("TABLE audit ORDER BY 1"), [("ROW",), ("STATEMENT",)])
