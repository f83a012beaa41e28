"""S3: the BEFORE triggers and the defaults that a foreign key's action runs have the rights of whoever changed the parent.

In PostgreSQL they have those of the child's owner. So here code on the child's table runs as the parent's writer, and
a legitimate delete fails if that writer may not do what the trigger or the default does.
`act` (crates/sql/executor/src/execute/foreign.rs) and `cascade_through_triggers` never change the session's identity.

Fix: take on the child's owner for the action, as `Imposed` does for SECURITY DEFINER.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER owner", "CREATE USER clerk", "GRANT CREATE ON SCHEMA public TO owner",
               "CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (0), (1), (2), (3)",
               "GRANT REFERENCES ON events TO owner", "GRANT SELECT, DELETE ON events TO clerk")
    owner, clerk = log_in(s.url, "owner"), log_in(s.url, "clerk")
    owner.must("CREATE TABLE audit (event int, who text)",
               "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD.event, current_user); RETURN OLD; END $$",
               "CREATE TABLE seats (event int REFERENCES events ON DELETE CASCADE)", "INSERT INTO seats VALUES (1), (2)",
               "CREATE TRIGGER note BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION note()",
               "CREATE SEQUENCE numbers",
               "CREATE TABLE posters (event int DEFAULT 0 * nextval('numbers') REFERENCES events ON DELETE SET DEFAULT)", "INSERT INTO posters VALUES (3)")
    admin("DELETE FROM events WHERE id = 1")
    expect_all(
        ("who the trigger ran as", admin("SELECT who FROM audit WHERE event = 1"), "owner"),
        ("a clerk's delete that fires the trigger", clerk("DELETE FROM events WHERE id = 2"), 1),
        ("a clerk's delete that sets the default", clerk("DELETE FROM events WHERE id = 3"), 1),
    )
