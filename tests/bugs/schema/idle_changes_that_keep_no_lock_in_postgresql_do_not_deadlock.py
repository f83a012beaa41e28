"""S5: Two blocks end in 40P01 if each finds nothing to do for two objects, in opposite orders, where PostgreSQL keeps no lock for that.

Promise: D50. No fault. A regression: both commit on 0.4.0. Cause: since 10fe3477 every such statement kept its subject's turn.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

INDEX = "CREATE INDEX IF NOT EXISTS {0}_n ON {0} (n)"
IDLE = ["DROP TRIGGER IF EXISTS absent ON {0}", "DROP POLICY IF EXISTS absent ON {0}", "ALTER DOMAIN {0}_code DROP CONSTRAINT IF EXISTS absent",
        "ALTER DOMAIN {0}_code DROP NOT NULL", "ALTER DOMAIN {0}_code OWNER TO CURRENT_USER"]
# What each block does to its first object, and then to the other's.
CASES = [*zip(IDLE, IDLE, strict=True), ("CREATE INDEX ON {0} (n)", INDEX)]

with server() as s:
    a, b, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for name in "tu":
        a.must(f"CREATE TABLE {name} (n int)", f"CREATE DOMAIN {name}_code AS int", INDEX.format(name))
    for first, second in CASES:
        a.must("BEGIN", first.format("t"))
        b.must("BEGIN", first.format("u"))
        answers = [a.waiting(second.format("u"), 0.2), b.waiting(second.format("t"), 0.2)]
        told = [it.result(20) for it in answers] + [a("COMMIT"), b("COMMIT")]
        cases.append((f"{first}; {second}", told, [-1] * 4))
    # Two copies of one migration, whose later statement has work to do.
    for first in (INDEX, *IDLE[:2]):
        a.must("BEGIN", first.format("t"))
        begun = b.waiting(f"BEGIN; {first.format('t')}", 0.2)
        made = a.waiting("CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT", 0.2)
        cases.append((f"two copies of {first}", [made.result(20), begun.result(20), b("CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT")], [-1] * 3))
        b.must("ROLLBACK", "DROP INDEX later")
    expect_all(*cases)
