"""S5: if one foreign key cascades and a row breaks another, later rows still fire the AFTER triggers whose names sort before PostgreSQL's own. If one of those mends the key, the statement succeeds where PostgreSQL's fails with 23503. No orphan is left.

Seen on 60753cf3. `Round::play` (crates/sql/executor) notes that the key is broken, and leaves the error to the statement's last check.
"""
from rig import *

with server() as s:
    one, heard = Session(s.url), []
    one.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    one.must("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE holds (parent int REFERENCES parents)",
             "CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE)",
             "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1), (2); INSERT INTO holds VALUES (1)",
             """CREATE FUNCTION free() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  RAISE NOTICE '%', OLD.id; DELETE FROM holds WHERE parent = OLD.id - 1; RETURN NULL; END $$""",
             'CREATE TRIGGER "A" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION free()')
    expect((one("DELETE FROM parents"), heard, one("SELECT count(*) FROM holds")), ("23503", ["1"], 1))
