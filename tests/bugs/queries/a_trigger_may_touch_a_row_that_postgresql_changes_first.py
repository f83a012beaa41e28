"""S5: a statement or a cascade that PostgreSQL runs fails with 27000, if a row's trigger sets a flag that its parent already has.

Seen on feea5646. PostgreSQL comes to the parent first, which was stored first. We come to the child first, whose key sorts first.
"""
from rig import *

STATEMENTS = {"DELETE FROM folders": 2, "UPDATE folders SET disk = NULL": 2, "DELETE FROM disks": 1, "UPDATE disks SET id = 2": 1}

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE disks (id int PRIMARY KEY)",
           "CREATE TABLE folders (name text PRIMARY KEY, parent text, is_dirty bool, disk int REFERENCES disks ON DELETE CASCADE ON UPDATE CASCADE)",
           "INSERT INTO disks VALUES (1)", "INSERT INTO folders VALUES ('root', NULL, true, 1), ('leaf', 'root', true, 1)",
           """CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE folders SET is_dirty = true WHERE name = OLD.parent; RETURN coalesce(NEW, OLD); END $$""",
           "CREATE TRIGGER touch BEFORE DELETE OR UPDATE OF disk ON folders FOR EACH ROW EXECUTE FUNCTION touch()")
    for statement, wanted in STATEMENTS.items():
        a.must("BEGIN")
        cases.append((statement, a(statement), wanted))
        a.must("ROLLBACK")
    expect_all(*cases)
