"""S3: rights that were taken away still work: a revoked UPDATE within a routine, REPLICATION, and a former superuser's limits.

docs/sql.md says that a statement needs its rights both at its snapshot and now. But:
- `review_rights` is called only by `Session::load_catalog`, so never between the statements of a DO or a function, which may wait for minutes.
- `require_replication` (crates/sql/executor/src/replication.rs) asks only the snapshot's catalog, and `Role::loses_rights_in` leaves `replication` out.
- `set_variable` (crates/sql/session/src/session/routines.rs) skips `check_may_set`, so SET in a routine goes by the `is_superuser` of the login.

Fix: review rights before each of a routine's statements, and send every such test through `Context::is_true`.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE TABLE prices (cents int)", "INSERT INTO prices VALUES (9900)", "CREATE USER eve", "GRANT ALL ON prices TO eve",
               "CREATE USER feeder REPLICATION", "CREATE USER boss SUPERUSER", "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    eve, feeder, boss = [log_in(s.url, user) for user in ["eve", "feeder", "boss"]]
    feeder.must("BEGIN", "SELECT 1")
    block = eve.waiting("DO $$ BEGIN PERFORM pg_sleep(6); UPDATE prices SET cents = 1; END $$", 1)
    admin.must("REVOKE ALL ON prices FROM eve", "ALTER ROLE feeder NOREPLICATION", "ALTER ROLE boss NOSUPERUSER")
    assert not block.done(), "the machine is too slow"
    block.result()
    feeder("SELECT pg_drop_replication_slot('warehouse')")
    expect_all(
        ("the price, which eve updated seconds after her right was revoked", admin("SELECT cents FROM prices"), 9900),
        ("slots left, after one who has lost REPLICATION tried to drop it", admin("SELECT count(*) FROM pg_replication_slots"), 1),
        ("a former superuser lifts a limit", boss("DO $$ BEGIN SET temp_file_limit = '1TB'; END $$"), "42501"),
    )
