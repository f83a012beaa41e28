"""S3: `ALTER DEFAULT PRIVILEGES IN SCHEMA … REVOKE` overlooks a grant from after its snapshot, and `REVOKE role` passes an open `GRANT`. The role goes on reading.

Promises: D82, D280. No fault. 0.4.0 has the bug too. These are variants of what ad25cb40 and 2bb55095 fixed.
Cause, by reading: in ddl/src/overtaken.rs, the first does not name the role whose defaults it changes, unless it says `FOR ROLE`.
The second has to own nothing, so it waits for nobody.
Seen every time. It holds with ON_POSTGRES=1. The second case is judged by PostgreSQL 18, and is left out on one before 16.
"""
import os

from rig import Session, expect_all, server

with server() as s:
    revoker, granter, cases = Session(s.urls[0]), Session(s.urls[1]), []
    granter.must("CREATE USER clerk", "CREATE ROLE staff", "CREATE TABLE wages AS SELECT 1 AS n", "GRANT SELECT ON wages TO staff")
    revoker.must("BEGIN", "SELECT 1")
    granter.must("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO clerk")
    if "40001" not in (revoker("ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE SELECT ON TABLES FROM clerk"), revoker("COMMIT")):
        revoker.must("CREATE TABLE wallets AS SELECT 'secret'::text AS pin")
        cases.append(("a read of a table that is newer than the REVOKE", Session(s.url, user="clerk")("TABLE wallets"), "42501"))
    if not os.environ.get("ON_POSTGRES") or granter.connection.info.server_version >= 160000:
        granter.must("BEGIN", "GRANT staff TO clerk")
        answer = revoker.waiting("REVOKE staff FROM clerk")
        if "40001" not in (granter("COMMIT"), answer.result(20)):
            cases.append(("a read by the revoked membership", Session(s.url, user="clerk")("TABLE wages"), "42501"))
    expect_all(*cases)
