"""S3: DROP ROLE turns the role's open sessions into superusers.

The session goes on with PUBLIC's rights, which include TEMPORARY. `Editor::give` (crates/sql/executor/src/ddl/access.rs) finds no
role to list a new object under, and does nothing, and `Catalog::owner` says that the founder owns whatever no role lists.
So a SECURITY DEFINER function that the session creates runs as the founder. No snapshot is imported here.

Fix: fail any change of schema whose actor is not in the catalog (PostgreSQL says "role was concurrently dropped"), and store every owner explicitly.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE TABLE secret (v text)", "INSERT INTO secret VALUES ('classified')", "CREATE USER leaver")
    leaver = log_in(s.url, "leaver")
    admin.must("DROP ROLE leaver")

    leaver("""CREATE FUNCTION pg_temp.f() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
              $$ BEGIN CREATE USER backdoor SUPERUSER; RETURN (SELECT v FROM secret); END $$""")
    expect_all(
        ("the dropped role has read a table that it never might", leaver("SELECT pg_temp.f()") == "classified", False),
        ("superusers that it has made", admin("SELECT count(*) FROM pg_roles WHERE rolname = 'backdoor'"), 0),
    )
