"""S5: A `REVOKE` of several memberships, or `ALTER GROUP … DROP USER`, passes an open `GRANT` of one of them, and that member stays.

The wait must not let an admin hold up her own removal.
Promise: D50. No fault. 0.4.0 has the bug too. Cause: only a superuser's `REVOKE` waited, and only if it changed nothing at all.
"""
from rig import Session, cluster, expect_all

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("CREATE ROLE staff", "CREATE ROLE ann", "CREATE ROLE bob", "CREATE USER boss", "CREATE USER mallory")
    owner.must("GRANT staff TO boss, mallory WITH ADMIN OPTION")
    for user in "boss", "ledgerline":
        granter, revoker = Session(c.url, user=user), Session(c.urls[1], user=user)
        for text in "REVOKE staff FROM ann, bob", "ALTER GROUP staff DROP USER ann", "BEGIN; SELECT 1; REVOKE staff FROM ann, bob; COMMIT":
            owner.must("GRANT staff TO bob", "REVOKE staff FROM ann")
            granter.must("BEGIN", "GRANT staff TO ann")
            revoke = revoker.waiting(text)
            granter.must("COMMIT")
            cases.append((f"{text} by {user}", [revoke.result(20), owner("SELECT pg_has_role('ann', 'staff', 'member')")], [-1, False]))

        owner.must("GRANT staff TO mallory WITH ADMIN OPTION")
        mallory = Session(c.url, user="mallory")
        mallory.must("BEGIN", "GRANT staff TO mallory, ann", "REVOKE staff FROM bob")
        revoker.must("SET lock_timeout = '5s'")
        cases.append((f"an admin's removal by {user}", [revoker("REVOKE staff FROM mallory"), mallory("COMMIT")], [-1, "40001"]))

    first, second = Session(c.url, user="boss"), Session(c.urls[1], user="boss")
    first.must("BEGIN", "REVOKE staff FROM ann")
    cases.append(("a second idle REVOKE", second("SET lock_timeout = '5s'; REVOKE staff FROM ann"), -1))
    first.must("COMMIT")

    owner.must("CREATE TABLE seen AS SELECT 1 AS n", "GRANT SELECT ON seen TO boss", "GRANT staff TO bob")
    second.must("BEGIN", "TABLE seen")
    owner.must("UPDATE seen SET n = 2")
    first.must("BEGIN", "GRANT staff TO ann")
    revoke = second.waiting("REVOKE staff FROM ann, bob; COMMIT")
    first.must("COMMIT")
    cases.append(("a REVOKE whose snapshot cannot move", revoke.result(20), "40001"))
    expect_all(*cases)
