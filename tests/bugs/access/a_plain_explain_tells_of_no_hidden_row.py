"""S3: A role under a policy works out the values of hidden rows from the name of the index in a plain EXPLAIN, with no privilege but SELECT.

A table has indexes on `amount` and on `code`. `EXPLAIN SELECT * FROM payouts WHERE amount = 137 AND code = 'none'` really reads both indexes,
hidden entries included, and names the one that held less. It names the index on `code` exactly if three or more rows have that amount. So one EXPLAIN for
each guess lists another promoter's payouts without a mistake, with no measuring of time. A barrier view gives itself away in the same manner.

Promises: D172 (a role reads just the rows that its policies allow), D184, and docs/sql/row-security.md, "What a policy hides", which admits
only that foreign keys and unique indexes reveal hidden keys. Neither index here is unique. PostgreSQL's estimates can tell of a table's common
values too, but they come from stored statistics, and not from a look at the very rows asked for.

Cause (read, and borne out by the control): `foresee` in crates/sql/executor/src/explain.rs runs `Execution::contest` for a scan that hides rows,
and `Printer::scan` prints the winner. The contest (crates/sql/executor/src/query/contest.rs) counts index entries before any policy is tested.
EXPLAIN ANALYZE prints the winner too.

Suggested fix: for a scan that hides rows, or lies below a barrier, print the access that the rules chose, and neither the winner nor the favourite.

It showed in 6 of 6 runs. 0.4.1 has it too.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where `code` has no index and so there is no contest.
"""
from rig import *

ASKED = range(100, 200)
HIDDEN = sorted(random.sample(ASKED, 10))

with server(gateways=1, journals=1, checkers=1) as running:
    owner = Session(running.url)
    owner.must("CREATE USER portal")
    for table in "payouts", "fees":
        owner.must(f"CREATE TABLE {table} (id int PRIMARY KEY, promoter int, amount int, code text)", f"CREATE INDEX ON {table} (amount)",
                   *[f"CREATE INDEX ON {table} (code)"] * (not os.environ.get("CONTROL")),
                   f"INSERT INTO {table} SELECT n, 2, amount, 'code ' || n FROM unnest(ARRAY{HIDDEN * 3}) WITH ORDINALITY AS paid (amount, n)",
                   f"ANALYZE {table}")
    owner.must("ALTER TABLE payouts ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON payouts USING (promoter = 1)",
               "CREATE VIEW own_fees WITH (security_barrier) AS SELECT * FROM fees WHERE promoter = 1", "GRANT SELECT ON payouts, own_fees TO portal")
    portal = Session(running.url, user="portal")

    def way(source, amount):
        plan = portal.rows(f"EXPLAIN (COSTS OFF) SELECT * FROM {source} WHERE amount = {amount} AND code = 'none'")
        assert isinstance(plan, list), portal.complaint
        return plan[0][0]

    told = []
    for source in "payouts", "own_fees":
        assert portal(f"SELECT count(*) FROM {source}") == 0
        for_none = way(source, 0)
        guesses = [amount for amount in ASKED if way(source, amount) != for_none]
        print(f"{source}: the role guesses {guesses}, and the truth is {HIDDEN}")
        if len(set(guesses) & set(HIDDEN)) >= 5 and len(set(guesses) - set(HIDDEN)) <= 2:
            told.append(source)
    if told:
        raise Bug(f"the role has worked out another promoter's amounts in {told}")
