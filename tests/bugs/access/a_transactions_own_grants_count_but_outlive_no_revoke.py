"""S5: Once any `REVOKE` commits, a transaction is denied the roles and rights that it has made itself.

They must count, but must not carry a right past its `REVOKE`.
Promises: D50, and docs/sql/roles.md ("A `REVOKE` stops the next statement"). No fault. 0.4.0 has the bug too.
Cause: the newest catalog lacks the transaction's own changes.
"""
from rig import Session, cluster, expect_all

STRANGER = "REVOKE ALL ON s#.t FROM stranger#"
IN_GROUP = "CREATE ROLE new# IN ROLE staff#; SET ROLE new#"
STOPPED = "42501", "40001"
NO_ROW = None
CASES = [
    (IN_GROUP, STRANGER, 1),
    ("CREATE ROLE new# SUPERUSER; SET SESSION AUTHORIZATION new#", STRANGER, 1),
    ("CREATE ROLE new#; ALTER TABLE s#.t OWNER TO new#; SET ROLE new#", "ALTER ROLE stranger# NOCREATEDB", 1),
    ("GRANT SELECT ON s#.t TO old#; SET ROLE old#", "ALTER ROLE stranger# NOCREATEDB", 1),
    ("GRANT SELECT (i) ON s#.t TO old#; SET ROLE old#", "ALTER ROLE stranger# NOCREATEDB", 1),
    ("GRANT staff# TO old#; SET ROLE old#", STRANGER, 1),
    (IN_GROUP, "REVOKE ALL ON s#.t FROM staff#", *STOPPED),
    (IN_GROUP, "REVOKE ALL ON SCHEMA s# FROM PUBLIC", *STOPPED),
    (IN_GROUP, "ALTER TABLE s#.t SET SCHEMA closed#", *STOPPED, "42P01"),
    (IN_GROUP, "CREATE POLICY nothing ON s#.t AS RESTRICTIVE TO staff# USING (false)", *STOPPED, NO_ROW),
    (IN_GROUP, "DROP POLICY everything ON s#.t", *STOPPED, NO_ROW),
    ("GRANT staff# TO old#; SET ROLE old#", "REVOKE ALL ON s#.t FROM staff#", *STOPPED),
    ("CREATE ROLE new# SUPERUSER; SET ROLE new#", "ALTER ROLE ann# NOSUPERUSER", *STOPPED),
    ("GRANT SELECT ON s#.t TO PUBLIC", "ALTER ROLE ann# NOSUPERUSER", *STOPPED),
    ("SET ROLE ledgerline; GRANT SELECT ON s#.t TO PUBLIC; RESET ROLE", "ALTER ROLE ann# NOSUPERUSER", *STOPPED),
]
SCENE = """
    CREATE USER ann# SUPERUSER; CREATE ROLE staff#; CREATE ROLE old#; CREATE ROLE stranger# CREATEDB; CREATE SCHEMA closed#;
    CREATE SCHEMA s#; GRANT USAGE ON SCHEMA s# TO PUBLIC; CREATE TABLE s#.t AS SELECT 1 AS i; GRANT SELECT ON s#.t TO staff#, stranger#;
    ALTER TABLE s#.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s#.t USING (true)"""

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("SET lock_timeout = '5s'")
    for level in "snapshot", "postgresql":
        if level == "postgresql":
            owner.must(f"ALTER DATABASE {owner('SELECT current_database()')} SET ledgerline.read_committed = 'postgresql'")
        for own, loss, *wanted in CASES:
            scene, user, own, loss, read = (it.replace("#", str(len(cases))) for it in (SCENE, "ann#", own, loss, "SELECT i FROM s#.t"))
            owner.must(scene)
            session = Session(c.urls[1], user=user)
            session.must("BEGIN", own)
            owner.must(loss)
            cases.append((f"{own}, beside {loss}, at {level}", session(read), *wanted))
            session.must("ROLLBACK")
    expect_all(*cases)
