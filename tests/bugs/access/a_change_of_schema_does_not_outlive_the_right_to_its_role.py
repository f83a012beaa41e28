"""S5: After `RESET ROLE`, a user who has been put out of a superuser's role still commits the `CREATE USER … SUPERUSER` made in that role.

So does the first superuser's session, if the role itself is demoted.
Promise: docs/sql/roles.md ("A change of schema fails with 40001 if its role has lost any right during its transaction").
0.4.0 has it too. PostgreSQL does not promise this, and commits too.
Cause of the first, by reading: 10fe3477 remembers each author, but not the right by which the session became it. The second's is not known.
Seen every time. With CONTROL=1 the role is not reset, and it holds.
"""
import os

from rig import Session, cluster, expect_all

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("CREATE ROLE admin SUPERUSER", "CREATE USER bob IN ROLE admin")
    for user, loss in ("bob", "REVOKE admin FROM bob"), ("ledgerline", "ALTER ROLE admin NOSUPERUSER"):
        session = Session(c.urls[1], user=user)
        session.must("BEGIN", "SET ROLE admin", f"CREATE USER heir_of_{user} SUPERUSER", "SELECT 1" if os.environ.get("CONTROL") else "RESET ROLE")
        owner.must(loss)
        cases.append((f"COMMIT of {user} after {loss}", session("COMMIT"), "40001"))
    expect_all(*cases)
