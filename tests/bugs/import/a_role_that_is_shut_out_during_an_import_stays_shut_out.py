"""S3: a membership, a login or `BYPASSRLS` that the source takes away while an import follows is back after the cut-over, with no word of it.

So is a dropped role. The cut-over succeeds without `--accept-schema-changes`. docs/import.md admits only that changes to the privileges
on sequences and schemas go unnoticed. To refuse the cut-over is accepted here.

Promises: D179, D370, D122, D378.
Cause: `Import::begin` in crates/operate/import/src/steps.rs reads `roles::creations` once, and after it has made the outline that
`obstacle_to_cut_over` compares.
Seen 3 of 3. It holds with CONTROL=1, which makes the same changes before the import begins.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from _roles import log_in
from rig import *

CHANGES = ["REVOKE finance FROM ann", "ALTER ROLE bob NOLOGIN", "ALTER ROLE cat NOBYPASSRLS", "DROP ROLE dan"]
is_control = bool(os.environ.get("CONTROL"))


def reads(url, user):
    try:
        return log_in(url, user)("SELECT count(*) FROM wallets")
    except psycopg.OperationalError:
        return "no login"


with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE ROLE finance", "CREATE USER ann IN ROLE finance", "CREATE USER bob IN ROLE finance", "CREATE USER cat BYPASSRLS",
                "CREATE USER dan IN ROLE finance", "CREATE TABLE wallets (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (1)",
                "GRANT SELECT ON wallets TO finance, cat", "GRANT USAGE ON SCHEMA public TO ann", "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY own ON wallets TO finance USING (true)", *CHANGES * is_control)
    with Import(old.url, new.url) as moving:
        assert moving.is_running(), moving.said()
        source.must(*CHANGES * (not is_control))
        if moving.cut_over():
            expect_all(*((f"after {change}", reads(new.url, user), reads(old.url, user)) for change, user in zip(CHANGES, ["ann", "bob", "cat"])),
                       ("the dropped role", Session(new.url)("SELECT count(*) FROM pg_roles WHERE rolname = 'dan' AND rolcanlogin"), 0))
        else:
            assert not is_control
