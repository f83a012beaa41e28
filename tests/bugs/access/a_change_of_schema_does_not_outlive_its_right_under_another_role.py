"""S5: A demoted superuser still commits `CREATE USER … SUPERUSER`, if the session's role at `COMMIT` is not the one that made the change.

Promise: docs/sql/roles.md ("A change of schema fails with 40001 if its role has lost any right during its transaction").
No fault. 0.4.0 has the bug too. PostgreSQL does not promise this, and commits too.
Cause: ad25cb40's check at the commit (`require_no_lost_right`) asks only about the session's present role.
Seen every time. With CONTROL=1 the role stays the same, and it holds.
"""
import os

from rig import Session, cluster, expect_all

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("CREATE ROLE plain", "CREATE ROLE admin SUPERUSER", "CREATE USER ann SUPERUSER IN ROLE plain", "CREATE USER bob NOINHERIT IN ROLE admin")
    for user, actor, leave in (("ann", "ann", "SET ROLE plain"), ("bob", "admin", "RESET ROLE")):
        session = Session(c.urls[1], user=user)
        session.must("BEGIN", f"SET ROLE {actor}", f"CREATE USER heir_of_{user} SUPERUSER", "SELECT 1" if os.environ.get("CONTROL") else leave)
        owner.must(f"ALTER ROLE {actor} NOSUPERUSER")
        cases.append((f"COMMIT after {leave}", session("COMMIT"), "40001"))
    expect_all(*cases)
