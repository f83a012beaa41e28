"""S5: Between a superuser and a holder of ADMIN OPTION, a `REVOKE` must neither wait for the other's open `GRANT` of the membership nor fail it.

Both commit and the member stays, as in the order REVOKE, GRANT. This guards against a fix that would let an admin hold up a superuser.
Promise: D50. No fault. It holds on PostgreSQL 15. Version 18 waits, but the member stays there too.
"""
from rig import Session, expect_all, server

with server() as s:
    owner, cases = Session(s.url), []
    owner.must("CREATE ROLE staff", "CREATE USER boss", "CREATE USER chief SUPERUSER", "GRANT staff TO boss WITH ADMIN OPTION")
    for gives, takes, member in ("boss", "chief", "ann"), ("chief", "boss", "bob"):
        owner.must(f"CREATE ROLE {member}")
        granter, revoker = Session(s.url, user=gives), Session(s.urls[1], user=takes)
        revoker.must("SET lock_timeout = '5s'")
        granter.must("BEGIN", f"GRANT staff TO {member}")
        told = [revoker(f"REVOKE staff FROM {member}"), granter("COMMIT"), owner(f"SELECT pg_has_role('{member}', 'staff', 'member')")]
        cases.append((f"a REVOKE by {takes} beside a GRANT by {gives}", told, [-1, -1, True]))
    expect_all(*cases)
