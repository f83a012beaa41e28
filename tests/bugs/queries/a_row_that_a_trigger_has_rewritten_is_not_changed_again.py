"""S5: a statement changes a row that its BEFORE trigger has rewritten with the values that it had, where PostgreSQL fails with 27000. Nothing is lost.

Seen on 41305a9d. A trigger that only locks the row, refers to it or undoes its write must fail neither a statement nor a cascade.
To fail at any row that has been written since the statement began was tried, and undone. It failed statements that PostgreSQL runs,
since its order of rows is not ours: see `a_trigger_may_touch_a_row_that_postgresql_changes_first.py`.
"""
from rig import *

REWRITE = "UPDATE t SET n = n WHERE id = OLD.id;"
BODIES = {REWRITE: "27000", f"BEGIN {REWRITE} RAISE 'undo'; EXCEPTION WHEN others THEN END;": 1, "PERFORM FROM t WHERE id = OLD.id FOR UPDATE;": 1,
          "INSERT INTO notes VALUES (OLD.id); DELETE FROM notes;": 1, "UPDATE t SET n = n + 1 WHERE id = 2;": 1,
          "INSERT INTO t VALUES (OLD.id, 0) ON CONFLICT (id) DO UPDATE SET n = 5 WHERE false;": 1}
STATEMENTS = ["UPDATE t SET n = n + 1 WHERE id = 1", "DELETE FROM t WHERE id = 1", "DELETE FROM parents", "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7",
              "MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7"]
FUNCTION = """CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; {} END IF; RETURN coalesce(NEW, OLD); END $$"""

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE parents (id int PRIMARY KEY)", "CREATE TABLE t (id int PRIMARY KEY, n int, parent int REFERENCES parents ON DELETE CASCADE)",
           "CREATE TABLE notes (id int REFERENCES t)", "INSERT INTO parents VALUES (1)", "INSERT INTO t VALUES (1, 0, 1), (2, 0, NULL)",
           FUNCTION.format(""), "CREATE TRIGGER meddle BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle()")
    for body, wanted in BODIES.items():
        a.must(FUNCTION.format(body))
        for statement in STATEMENTS:
            # PostgreSQL checks the key of a row that is written twice, which would fail the cascade first.
            for before in ["SELECT 1"] + ["UPDATE t SET n = n + 1"] * (body != REWRITE):
                a.must("BEGIN", "SET LOCAL my.busy = 'yes'", before, "SET LOCAL my.busy = 'no'")
                cases.append((f"{before}; {statement}, with {body}", a(statement), wanted))
                a.must("ROLLBACK")
    expect_all(*cases)
