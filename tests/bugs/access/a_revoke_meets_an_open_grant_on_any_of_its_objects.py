"""S5: A `REVOKE` passes an open `GRANT` on one of its objects. Both commit, and the right stays. Likewise, a `GRANT` passes an open `REVOKE`.

PostgreSQL 18 waits, and then fails the second with XX000.
Promise: docs/sql/schema.md (Two changes at once). No fault. 0.4.0 has the bug too. Cause: only the rights that a statement changed were locked.
"""
from rig import Session, cluster, expect_all, meanwhile

ON_A = "has_table_privilege('ann', 'a', 'select')"
# What the open transaction names, what its rival names, and the right at stake.
CASES = [("SELECT ON a", "SELECT ON a", ON_A),
         ("SELECT ON a", "SELECT ON a, b", ON_A),
         ("SELECT ON a", "SELECT ON ALL TABLES IN SCHEMA public", ON_A),
         ("SELECT (n) ON a", "SELECT (n) ON a", "has_column_privilege('ann', 'a', 'n', 'select')"),
         ("USAGE ON SCHEMA s", "USAGE ON SCHEMA s", "has_schema_privilege('ann', 's', 'usage')")]

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("CREATE ROLE ann", "CREATE ROLE bob", "CREATE USER boss", "CREATE SCHEMA s AUTHORIZATION boss", "GRANT CREATE ON SCHEMA public TO boss")
    first, second = Session(c.url, user="boss"), Session(c.urls[1], user="boss")
    first.must("CREATE TABLE a (n int)", "CREATE TABLE b AS SELECT 1 AS n")
    for narrow, wide, right in CASES:
        for does, undoes, stays in ("GRANT {} TO ann", "REVOKE {} FROM ann", False), ("REVOKE {} FROM ann", "GRANT {} TO ann", True):
            owner.must("REVOKE ALL ON a FROM ann", does.format(wide), undoes.format(narrow))
            first.must("BEGIN", does.format(narrow))
            rival = second.waiting(undoes.format(wide))
            first.must("COMMIT")
            cases.append((undoes.format(wide), [rival.result(20), owner(f"SELECT {right}")], [-1, stays]))

    owner.must("REVOKE ALL ON a, b FROM ann")
    first.must("BEGIN", "REVOKE SELECT ON a FROM ann")
    second.must("BEGIN", "SET LOCAL lock_timeout = '5s'", "REVOKE SELECT ON b FROM ann")
    told = [second("REVOKE SELECT ON a FROM ann; COMMIT"), first("REVOKE SELECT ON b FROM ann; COMMIT")]
    cases.append(("idle REVOKEs in two orders", told, [-1, -1]))

    for does, undoes in ("GRANT {} TO ann", "REVOKE {} FROM ann"), ("REVOKE {} FROM ann", "GRANT {} TO ann"):
        second.must("BEGIN", "TABLE b")
        owner.must("UPDATE b SET n = n + 1")
        first.must("BEGIN", does.format("SELECT ON a"))
        rival = second.waiting(undoes.format("SELECT ON a, b") + "; COMMIT")
        first.must("COMMIT")
        cases.append((f"a {undoes.split()[0]} whose snapshot cannot move", rival.result(20), "40001"))
        second.must("ROLLBACK")

    def regrant(session, table, role):
        return {session(text) for _ in range(20) for text in (f"REVOKE SELECT ON {table} FROM {role}", f"GRANT SELECT ON a, b TO {role}")}

    rivals = [meanwhile(regrant, first, "a", "ann"), meanwhile(regrant, second, "b", "bob")]
    cases.append(("GRANTs that each change another of their tables", [list(it.result(120)) for it in rivals], [[-1], [-1]]))
    expect_all(*cases)
