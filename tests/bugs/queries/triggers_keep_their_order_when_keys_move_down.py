"""S2: when each row takes the key that an earlier one has given up, one AFTER trigger fires for all rows before the next fires for any. PostgreSQL goes row by row.

Observed at 4ffff453. `foreign::turns` gives up on any statement that hands keys on, but only a key that a later row gives up is a danger.
"""
from rig import *

with server() as s:
    one, heard = Session(s.url), []
    one.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    one.must("CREATE TABLE parents (id int PRIMARY KEY)", "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON UPDATE CASCADE)",
             "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1, 1), (2, 2)",
             "CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% %', TG_NAME, (SELECT array_agg(parent ORDER BY id) FROM children); RETURN NULL; END $$",
             *(f'CREATE TRIGGER "{name}" AFTER UPDATE ON parents FOR EACH ROW EXECUTE FUNCTION say()' for name in "Az"),
             "UPDATE parents SET id = id - 1")
    expect(heard, ["A {1,2}", "z {0,2}", "A {0,2}", "z {0,1}"])
