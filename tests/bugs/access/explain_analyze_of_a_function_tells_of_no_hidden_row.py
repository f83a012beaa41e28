"""S3: A role under a policy works out the values of hidden rows from the "Round Trips" of EXPLAIN ANALYZE, if a function of its own reads the table.

It needs only SELECT and the default TEMPORARY. `EXPLAIN ANALYZE SELECT * FROM pg_temp.peek(700)` shows two round trips if the index leads to
a hidden row that the gateway has not cached, and one if not. So the role tells which of twenty amounts another promoter was paid,
with no measuring of time. On a table that is read very often and seldom changed, the gateway's cache comes to hide the difference.

Promises: D321 (EXPLAIN ANALYZE counts no hidden row), D172, and docs/sql/row-security.md ("it leaves out … all round trips").

Cause (read): crates/sql/executor/src/explain.rs leaves the round trips out only if the explained plan itself has a policy or a barrier.
A Function Scan is charged with all the round trips of the routine's statements, whose plans it does not look at.

Suggested fix: leave round trips out if the plan calls a user's routine, or judge by the tables that the transaction has used, as a trace does.

It showed in 3 runs of 3. 0.4.1 has it too.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the function's query is explained directly.
"""
import re

from rig import *

ASKED = range(100, 2100, 100)
HIDDEN = sorted(random.sample(ASKED, 10))
QUERY = "SELECT count(note) FROM payouts WHERE amount = {}"

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must(
        "CREATE USER portal", "CREATE TABLE payouts (id int PRIMARY KEY, promoter int, amount int, note text)", "CREATE INDEX ON payouts (amount)",
        f"INSERT INTO payouts SELECT amount, 2, amount, 'paid' FROM unnest(ARRAY{HIDDEN}) amount",
        "ALTER TABLE payouts ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON payouts USING (promoter = 1)", "GRANT SELECT ON payouts TO portal")
    portal = Session(running.url, user="portal")
    assert portal("SELECT count(*) FROM payouts") == 0
    portal.must(f"CREATE FUNCTION pg_temp.peek(guess int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN ({QUERY.format('guess')}); END'")

    def round_trips(amount):
        query = QUERY.format(amount) if os.environ.get("CONTROL") else f"SELECT * FROM pg_temp.peek({amount})"
        plan = portal.rows(f"EXPLAIN ANALYZE {query}")
        assert isinstance(plan, list), portal.complaint
        return sum(map(int, re.findall(r"Round Trips: (\d+)", str(plan))))

    round_trips(0)
    for_none = round_trips(0)
    guesses = [amount for amount in ASKED if round_trips(amount) > for_none]
    print(f"the role guesses {guesses}, and the truth is {HIDDEN}")
    if len(set(guesses) & set(HIDDEN)) >= 5 and len(set(guesses) - set(HIDDEN)) <= 1:
        raise Bug(f"the role has worked out another promoter's payouts: {guesses}")
