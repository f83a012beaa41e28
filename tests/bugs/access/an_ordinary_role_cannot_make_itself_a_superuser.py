"""S3: any role that can log in, with no grant at all, reads every table and makes itself a superuser.

Two faults meet. `SET TRANSACTION SNAPSHOT` takes any past epoch, exported or not (`parse_snapshot` in
crates/sql/executor/src/execute/effect.rs), so a role can go back to a catalog in which it does not exist yet.
There `Editor::give` (crates/sql/executor/src/ddl/access.rs) finds no role to list the new object under, and does nothing.
`Catalog::owner` says that the founder owns whatever no role lists. So the role's SECURITY DEFINER function runs as the founder.
Storage keeps such a snapshot for five minutes after the role was created. But making a superuser reads no row, so that also worked 400 s later,
on a quiet cluster whose thread still had the old catalog among its four cached ones. (CREATE EXTENSION only serves to make the temporary schema.)

Fix: fail any change of schema whose actor is not in the catalog, make `give` fail instead of doing nothing, and better still
store every owner explicitly. See also only_an_exported_snapshot_can_be_imported.py.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE TABLE secret (v text)", "INSERT INTO secret VALUES ('classified')")
    time.sleep(1)
    admin.must("CREATE USER eve")

    eve, stolen = log_in(s.url, "eve"), None
    eve.must("SET statement_timeout = '10s'")
    if begin_in_the_past(eve, "SELECT count(*) = 0 FROM pg_roles WHERE rolname = 'eve'"):
        eve("CREATE EXTENSION pgcrypto SCHEMA pg_temp")
        eve("""CREATE FUNCTION pg_temp.f() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
               $$ BEGIN CREATE USER backdoor SUPERUSER; RETURN (SELECT v FROM secret); END $$""")
        stolen = eve("SELECT pg_temp.f()")
        eve("COMMIT")
    expect_all(
        ("eve has read a table that she may not", stolen == "classified", False),
        ("superusers that eve has made", admin("SELECT count(*) FROM pg_roles WHERE rolname = 'backdoor'"), 0),
    )
