"""S2: A row whose value no longer passes its domain's check cannot be updated at all, even in another column.

Promise: D50. No fault. Cause: a table's copy of the check was tested at every write. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

COLUMNS = "(id int PRIMARY KEY, ends future, note text)"
TABLES = ["plain", "watched", "parted"]

with server() as s:
    app, checks = Session(s.url), []
    app.must("SET app.today = 1", "CREATE DOMAIN future AS int CHECK (VALUE > current_setting('app.today')::int)",
             f"CREATE TABLE plain {COLUMNS}", f"CREATE TABLE watched {COLUMNS}", f"CREATE TABLE parted {COLUMNS} PARTITION BY LIST (id)",
             "CREATE TABLE one PARTITION OF parted FOR VALUES IN (1)", "CREATE TABLE rest PARTITION OF parted DEFAULT",
             "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.note = 'zero' THEN NEW.ends := 0; END IF; RETURN NEW; END$$",
             "CREATE TRIGGER touch BEFORE UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION touch()",
             *[f"INSERT INTO {table} VALUES (1, 2)" for table in TABLES], "SET app.today = 5")
    script = [(f"UPDATE {table} SET {change}", answer) for table in TABLES
              for change, answer in [("note = 'a' WHERE id = 1", 1), ("id = 2", 1), ("ends = 2", "23514"), ("ends = 3 WHERE id = 2", "23514")]]
    script += [("UPDATE watched SET note = 'zero'", "23514"), ("INSERT INTO plain VALUES (2, 9) ON CONFLICT (id) DO UPDATE SET note = 'b'", 1)]
    checks += [(text, app(text), answer) for text, answer in script]

    app.must("ALTER DOMAIN future ADD CONSTRAINT odd CHECK (VALUE % 2 = 1) NOT VALID")
    script = [("INSERT INTO parted VALUES (1, 8)", "23514"), ("UPDATE parted SET note = 'c'", 1), ("SELECT 8::future", "23514"),
              ("ALTER TABLE plain ADD later future DEFAULT 8", "23514"), ("ALTER DOMAIN future VALIDATE CONSTRAINT odd", "23514"),
              ("SELECT NOT convalidated AND pg_get_constraintdef(oid) ~ ' NOT VALID$' FROM pg_constraint WHERE conname = 'odd'", True)]
    checks += [(text, app(text), answer) for text, answer in script]
    app.must("ALTER TABLE plain ALTER note TYPE varchar(5)", "ALTER TABLE parted ADD more int", "UPDATE plain SET ends = 7", "UPDATE watched SET ends = 7")
    checks.append(("validating over a partition's old row", app("ALTER DOMAIN future VALIDATE CONSTRAINT odd"), "23514"))
    app.must("UPDATE parted SET ends = 7", "ALTER DOMAIN future VALIDATE CONSTRAINT odd")
    expect_all(*checks, ("whether it is valid", app("SELECT convalidated FROM pg_constraint WHERE conname = 'odd'"), True))
