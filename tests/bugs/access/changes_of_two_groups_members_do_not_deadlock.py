"""S5: Two superusers' blocks that each set the members of a different group end in 40P01, if each `REVOKE` names a non-member whom the other has just given a role.

Promise: D50. No fault. A regression: both cases commit on 0.4.0, and the first did until 2166ee23.
Cause: `lock_memberships` and `lock_subjects` wait for the member's whole row, whatever the group. PostgreSQL locks the group.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    a, b, cases = Session(s.urls[0]), Session(s.urls[1]), []
    a.must("CREATE ROLE sales", "CREATE ROLE support")
    for first, second in ("bob, cy", "ann, di"), ("bob", "ann"):
        a.must("CREATE ROLE ann", "CREATE ROLE bob", "CREATE ROLE cy IN ROLE sales", "CREATE ROLE di IN ROLE support")
        a.must("BEGIN", "GRANT sales TO ann")
        b.must("BEGIN", "GRANT support TO bob")
        answers = [a.waiting(f"REVOKE sales FROM {first}; COMMIT"), b.waiting(f"REVOKE support FROM {second}; COMMIT")]
        cases.append((f"REVOKE FROM {first}", [it.result(20) for it in answers], [-1, -1]))
        b.must("ROLLBACK")
        a.must("ROLLBACK", "DROP ROLE ann, bob, cy, di")
    expect_all(*cases)
