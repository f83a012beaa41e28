"""S2: if an AFTER trigger mends a foreign key before it is checked, and another key cascades, the triggers do not fire row by row.

Observed at 4ffff453. `foreign::turns` checks the keys before the first trigger, and gives up if one is broken.
"""
from rig import *

with server() as s:
    one, heard = Session(s.url), []
    one.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    one.must("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE holds (parent int REFERENCES parents)",
             "CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE)",
             "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1), (2); INSERT INTO holds VALUES (1)",
             "CREATE FUNCTION free() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', TG_NAME; DELETE FROM holds; RETURN NULL; END $$",
             'CREATE TRIGGER z AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION free()')
    too_late = one("DELETE FROM parents")
    one.must('CREATE TRIGGER "A" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION free()')
    expect((too_late, one("DELETE FROM parents"), "".join(heard)), ("23503", 2, "AzAz"))
