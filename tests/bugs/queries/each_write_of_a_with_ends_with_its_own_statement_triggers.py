"""S5: in a statement with several writes, all AFTER triggers for rows fire before any for the statement. PostgreSQL fires both kinds for one write before it turns to the next. Each fires as often as there.

Seen on 782cca0b and b3283837. PostgreSQL promises no order among the writes of a WITH.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE log (id serial, entry text)",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log (entry) VALUES (TG_TABLE_NAME || ' ' || TG_LEVEL); RETURN NULL; END$$")
    for table in "seats", "fans":
        a.must(f"CREATE TABLE {table} (id int)",
               *(f"CREATE TRIGGER each_{level} AFTER INSERT ON {table} FOR EACH {level} EXECUTE FUNCTION note()" for level in ("row", "statement")))
    a.must("WITH x AS (INSERT INTO seats VALUES (1)) INSERT INTO fans VALUES (1)")
    expect(a("SELECT string_agg(entry, ', ' ORDER BY id) FROM log"), "fans ROW, fans STATEMENT, seats ROW, seats STATEMENT")
