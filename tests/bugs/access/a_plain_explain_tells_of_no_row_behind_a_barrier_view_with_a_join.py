"""S3: A plain EXPLAIN still tells a role the values of hidden rows, if the barrier view hides them by a join.

The role's condition is pushed below the barrier to a scan that has no policy, so it is tried on the table's sample. The plan is a hash join
exactly for the amounts that hidden rows have. The role has no privilege on the table, and the view shows it no row.

Promises: D184, docs/sql/row-security.md ("Its rows are estimated without a sample"), CHANGELOG ("learns nothing of hidden rows from EXPLAIN").
Cause (read): `rows` in planner/src/optimize/estimate.rs goes by `scan.hides_rows`, which a scan gets only from conditions of its own (plan/barrier.rs).
Fix: mark every scan below a barrier.
CONTROL=1 hides the rows by a WHERE, and holds. PostgreSQL leaks the same by its list of common values (ON_POSTGRES=1 fails too), so this
breaks only what the manual and the changelog newly claim. 3c6d0995 has it too.
"""
from rig import *

ASKED = range(100, 170)
HIDDEN = sorted(random.sample(ASKED[1:], 10))
HIDING = "WHERE promoter = 1" if os.environ.get("CONTROL") else "JOIN mine USING (promoter)"

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must(
        "CREATE USER portal", "CREATE TABLE fees (id int PRIMARY KEY, promoter int, amount int)", "CREATE TABLE mine (promoter int PRIMARY KEY)",
        f"INSERT INTO fees SELECT n, 2, (ARRAY{HIDDEN})[1 + n % 10] FROM generate_series(1, 300) n", "INSERT INTO mine VALUES (1)",
        "CREATE TABLE halls (id int PRIMARY KEY, fee int)", "INSERT INTO halls SELECT n, n FROM generate_series(1, 12) n", "ANALYZE",
        f"CREATE VIEW own WITH (security_barrier) AS SELECT fees.* FROM fees {HIDING}", "GRANT SELECT ON own, halls TO portal")
    portal = Session(running.url, user="portal")
    assert portal("SELECT count(*) FROM own") == 0

    def plan(amount):
        rows = portal.rows(f"EXPLAIN (COSTS OFF) SELECT * FROM own JOIN halls ON fee = own.id WHERE amount = {amount}")
        assert isinstance(rows, list), portal.complaint
        return str(rows).replace(str(amount), "N")

    for_none = plan(ASKED[0])
    guesses = [amount for amount in ASKED if plan(amount) != for_none]
    print(f"the role guesses {guesses}, and the truth is {HIDDEN}")
    if len(set(guesses) & set(HIDDEN)) >= 5 and len(set(guesses) - set(HIDDEN)) <= 2:
        raise Bug("the role has worked out another promoter's amounts")
