"""S5: A `REVOKE` of a membership by a holder of ADMIN OPTION passes the same admin's open `GRANT`, and the member stays. PostgreSQL waits, and revokes.

The outcome fits the order REVOKE, GRANT, so this is mild.
Promise: D50. 0.4.0 has it too. Cause: `await_rivals` (crates/sql/ddl/src/overtaken.rs) locks the member only for a superuser.
Seen every time. Control: it holds with ON_POSTGRES=1 on PostgreSQL 18.
"""
from rig import Session, expect, server

with server() as s:
    owner = Session(s.url)
    owner.must("CREATE ROLE staff", "CREATE ROLE ann", "CREATE USER boss", "GRANT staff TO boss WITH ADMIN OPTION")
    a, b = Session(s.url, user="boss"), Session(s.urls[1], user="boss")
    a.must("BEGIN", "GRANT staff TO ann")
    revoke = b.waiting("REVOKE staff FROM ann")
    a("COMMIT")
    if revoke.result(20) != "40001":
        expect(owner("SELECT pg_has_role('ann', 'staff', 'member')"), False, what="whether she is a member")
