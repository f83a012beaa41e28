"""S3: An open transaction still reads a secret after a REVOKE, if the mask asks `pg_auth_members` through a definer's function, or asks `information_schema`.

Promises: D82 and D185. No fault. 0.4.0 has the bug too.
Cause, by reading: crates/sql/introspection/src/pg_catalog.rs (29a53444) gives the newest rows only if the current role has lost a right, and in a definer that is its owner.
It does so for three tables only.
Seen 3 of 3 on 2b2d79ac. It holds with ON_POSTGRES=1, and with CONTROL=1, where the transaction begins after the REVOKE.
"""
import os

from rig import Session, expect_all, server

MASKS = {"by_definer": "is_support()",
         "by_grants": "EXISTS (SELECT FROM information_schema.table_privileges WHERE table_name = 'pass' AND grantee = current_user)",
         "by_tables": "EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'pass')"}

with server() as s:
    admin, cases = Session(s.url), []
    admin.must("CREATE USER clerk", "CREATE ROLE support", "CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked", "CREATE TABLE pass ()",
               """CREATE FUNCTION is_support() RETURNS bool STABLE SECURITY DEFINER LANGUAGE sql AS $$SELECT EXISTS (SELECT FROM pg_auth_members
                  WHERE pg_get_userbyid(roleid) = 'support' AND pg_get_userbyid(member) = session_user)$$""")
    for name, mask in MASKS.items():
        admin.must(f"CREATE VIEW {name} AS SELECT CASE WHEN {mask} THEN number ELSE masked END FROM cards",
                   f"GRANT SELECT ON pass, {name} TO clerk", "GRANT support TO clerk")
        clerk = Session(s.url, user="clerk")
        assert clerk(f"TABLE {name}") == "secret"
        if not os.environ.get("CONTROL"):
            clerk.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must("REVOKE support FROM clerk", "REVOKE SELECT ON pass FROM clerk")
        cases.append((name, clerk(f"TABLE {name}"), "xxxx", "40001", "42501"))
        clerk.must("ROLLBACK")
    expect_all(*cases)
