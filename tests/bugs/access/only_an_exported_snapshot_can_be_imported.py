"""S3: any role can go back to any recent moment, and there read deleted rows, and call functions that have been dropped.

A snapshot's name is just its epoch in hexadecimal. `parse_snapshot` (crates/sql/executor/src/execute/effect.rs) and
`Transaction::import_snapshot` check only that it is not in the future. So a role that did not even exist then sees
what was removed before it was let in, and the catalog of that time decides what a view shows and what a function does.
The rights to a dropped object are never revoked, so the check against the newest catalog passes.

Fix: make the name unguessable (a keyed hash of the epoch and the database, say), and valid only while its exporter is open.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE TABLE staff (name text, is_public bool)", "INSERT INTO staff VALUES ('spokesman', true), ('informer', false)",
               "CREATE VIEW directory AS SELECT name FROM staff", "GRANT SELECT ON directory TO PUBLIC",
               "CREATE TABLE wallet (cents int)", "INSERT INTO wallet VALUES (0)",
               "CREATE FUNCTION top_up() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'UPDATE wallet SET cents = 1000000'")
    time.sleep(1)
    admin.must("CREATE OR REPLACE VIEW directory AS SELECT name FROM staff WHERE is_public", "DROP FUNCTION top_up", "CREATE USER eve")

    eve, seen = log_in(s.url, "eve"), 0
    if begin_in_the_past(eve, "SELECT count(*) = 1 FROM pg_proc WHERE proname = 'top_up'"):
        seen = eve("SELECT count(*) FROM directory WHERE name = 'informer'")
        eve("SELECT top_up()")
        eve("COMMIT")
    expect_all(
        ("eve has seen a row that was hidden before she was created", seen == 1, False),
        ("the wallet, which only a function that was dropped before then could write", admin("SELECT cents FROM wallet"), 0),
    )
