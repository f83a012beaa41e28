"""S1: if a deferred constraint trigger runs SET CONSTRAINTS … DEFERRED, the commit skips the deferred checks, and stores orphans and duplicates.

Promises: D32, D187 and D274. One session, no fault. PostgreSQL makes every check at commit, whatever the modes are by then.
Cause: `check_deferred` (crates/sql/executor/src/write/deferred.rs) marks the end of a transaction only by pushing "all immediate" onto `constraint_modes`.
The triggers run first, and what they push after it wins in `Context::defers`.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, where the trigger sets nothing, and on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

setting = "" if os.environ.get("CONTROL") else "SET CONSTRAINTS ALL DEFERRED;"
with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (1)",
           "CREATE TABLE tickets (event int REFERENCES events INITIALLY DEFERRED, seat int UNIQUE INITIALLY DEFERRED)",
           f"CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {setting} RETURN NULL; END $$",
           "CREATE CONSTRAINT TRIGGER tidy AFTER INSERT ON tickets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidy()")
    expect_all(
        ("an orphan", a("INSERT INTO tickets VALUES (99, 1)"), "23503", "0A000"),
        ("a duplicate", a("INSERT INTO tickets VALUES (1, 7), (1, 7)"), "23505", "0A000"),
        ("the rows that are left", a.rows("SELECT * FROM tickets ORDER BY 1"), []),
    )
