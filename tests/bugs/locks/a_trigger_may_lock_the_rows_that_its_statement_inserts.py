"""S2: at PostgreSQL's READ COMMITTED, an INSERT of two rows always fails with 40001 if one trigger reads the table and another locks the new row.

There is no other session. docs/read-committed.md says that a lock on a row that the statement has inserted causes no rerun.
Cause: `note_inserted_keys` is called only from `Execution::finish`, and so misses the rows that `write_early`
(crates/sql/executor/src/execute/nesting.rs) has taken. Each rerun draws new serial keys, until `MOST_CATCH_UPS`.
Fix: note them in `write_early` too.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a = Session(s.url)
    a.must("CREATE TABLE tasks (id serial PRIMARY KEY, place bigint)", """
        CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN NEW.place := (SELECT count(*) FROM tasks); RETURN NEW; END $$""", """
        CREATE FUNCTION schedule() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM FROM tasks WHERE id = NEW.id FOR UPDATE; RETURN NULL; END $$""",
           "CREATE TRIGGER number BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION number()",
           "CREATE TRIGGER schedule AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION schedule()", "BEGIN")
    expect(a("INSERT INTO tasks (place) VALUES (0), (0)"), 2, what="rows inserted")
