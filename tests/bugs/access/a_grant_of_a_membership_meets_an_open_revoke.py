"""S5: A `GRANT` of a membership passes an open `REVOKE` of it and reports success, and the member ends without the role.

Promise: D50. No fault. 0.4.0 has it too. Cause: `await_rival_memberships` covers a REVOKE that finds nothing to do, but no such GRANT.
Seen every time. It holds on PostgreSQL 18.
"""
from rig import Session, expect, server

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE ROLE staff", "CREATE ROLE ann IN ROLE staff", "BEGIN", "REVOKE staff FROM ann")
    grant = b.waiting("GRANT staff TO ann")
    a.must("COMMIT")
    expect([grant.result(20), b("SELECT pg_has_role('ann', 'staff', 'member')")], [-1, True], ["40001", False])
