"""S5: If a holder of ADMIN OPTION runs `GRANT staff TO ann` while their own `REVOKE staff FROM ann` is uncommitted in another session, the `GRANT` does not wait, and `ann` ends up without the role.

The outcome fits the order GRANT, REVOKE, so this is mild.
Promise: D50. No fault. 0.4.0 has it too. Cause: an admin's `REVOKE` locks nothing, so that nobody can hold up her own removal.
Seen every time. It holds on PostgreSQL 18, but 15 answers as we do.
"""
# Expected to fail until its bug is fixed.
from rig import Session, expect, server

with server() as s:
    Session(s.url).must("CREATE ROLE staff", "CREATE ROLE ann", "CREATE USER boss", "GRANT staff TO boss WITH ADMIN OPTION")
    a, b = Session(s.urls[0], user="boss"), Session(s.urls[1], user="boss")
    a.must("GRANT staff TO ann", "BEGIN", "REVOKE staff FROM ann")
    grant = b.waiting("GRANT staff TO ann", seconds=3)
    a.must("COMMIT")
    expect([grant.result(20), b("SELECT pg_has_role('ann', 'staff', 'member')")], [-1, True], ["40001", False])
