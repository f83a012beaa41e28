"""The matrix of waits: every way to reach a locked row x every partner x every consumer, each behind a real wait for a rival. It is not random.

Each statement stores what it has computed, and takes less than 100 from an account. There are 70 accounts, so that a changed
row falls into a lookup's first batch, or into a later one. WAITS narrows a run to the cases whose names match that regular expression.
"""
import os
import re
from typing import NamedTuple

from _scenes import blocked, read_committed
from rig import meanwhile, postgres, server

SIDES = dict(table="accounts", computed="(SELECT id, shop, balance + 0 AS balance FROM accounts)", sorted="sorted", barrier="guarded",
             with_="(WITH z AS (SELECT 0 AS least) SELECT accounts.* FROM accounts, z WHERE id > z.least)",
             limit="(SELECT * FROM accounts LIMIT 1000)", joined="joined")
# Each gives (what follows the locked side in FROM, the new balance).
PARTNERS = dict(
    none=("", "a.balance - 10"),
    scalar=("", "(SELECT a.balance - fee FROM fees WHERE account = a.id)"),
    join=("JOIN fees f ON f.account = a.id", "a.balance - f.fee"),
    by_shop=("JOIN shops s ON s.id = a.shop", "a.balance - s.fee"),
    left=("LEFT JOIN shops s ON s.id = a.shop", "a.balance - coalesce(s.fee, 1)"),
    grouped=("JOIN (SELECT id, sum(fee) fee FROM shops GROUP BY id) s ON s.id = a.shop", "a.balance - s.fee"),
    two_joins=("JOIN fees f ON f.account = a.id AND f.fee < a.balance LEFT JOIN shops s ON s.id = f.fee", "a.balance - f.fee"),
    lateral=(", LATERAL (SELECT a.balance - fee AS rest FROM fees WHERE account = a.id) d", "d.rest"),
    lateral_left=("CROSS JOIN LATERAL (SELECT fee, a.balance - fee AS rest FROM fees WHERE account = a.id) d LEFT JOIN shops s ON s.id = d.fee",
                  "d.rest + 0 * coalesce(s.id, 0)"),
    lateral_sum=(", LATERAL (SELECT a.balance - sum(fee) AS rest FROM fees WHERE account = a.id) d", "d.rest"),
    lateral_limit=(", LATERAL (SELECT a.balance - fee AS rest FROM fees WHERE account = a.id LIMIT 1) d", "d.rest"),
    lateral_view=(", LATERAL (SELECT a.balance - fee AS rest FROM totals WHERE account = a.id AND fee <= a.balance) d", "d.rest"),
    function=(", less_fee(a.balance) d (rest)", "d.rest"),
    sql_set=(", rests(a.id, a.balance) d (rest)", "d.rest"),
    sql_set_sum=("LEFT JOIN last_rest(a.id, a.balance) d (rest) ON true", "d.rest"),
    unnest=(", unnest(ARRAY[a.balance - 10]) d (rest)", "d.rest"))
# The rivals called `add` change only balances, which no condition turns on.
RIVALS = dict(add_first="UPDATE accounts SET balance = balance + 1000 WHERE id = 1", add_all="UPDATE accounts SET balance = balance + 1000",
              move="UPDATE accounts SET shop = 2, balance = balance + 1000 WHERE id % 2 = 1", delete="DELETE FROM accounts WHERE id % 3 = 1")
SCHEMA = (
    "CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int)",
    "CREATE TABLE fees (account int PRIMARY KEY, fee int)", "INSERT INTO fees SELECT g, 10 + g % 7 FROM generate_series(1, 3000) g",
    "CREATE TABLE shops (id int PRIMARY KEY, fee int)", "INSERT INTO shops SELECT g, g FROM generate_series(1, 3000) g",
    "CREATE VIEW sorted AS SELECT * FROM accounts ORDER BY id",
    "CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM accounts WHERE id > 0",
    "CREATE VIEW joined AS SELECT id, shop, balance + fee AS balance FROM accounts JOIN fees ON account = id",
    "CREATE VIEW totals AS SELECT account, sum(fee) AS fee, sum(fee) * 2 AS doubled FROM fees GROUP BY account",
    "CREATE FUNCTION less_fee(amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN amount - 10; END'",
    "CREATE FUNCTION rests(i int, amount int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT amount - fee FROM fees WHERE account = i'",
    """CREATE FUNCTION last_rest(i int, amount int) RETURNS SETOF int LANGUAGE sql STABLE
       AS 'SELECT amount - sum(fee) FROM fees WHERE account = i AND fee <= amount LIMIT 1'""")
LANES = 3


class Outcome(NamedTuple):
    answer: int | str
    balances: dict

    def difference(self, other):
        ids = sorted(it for it in {*self.balances, *other.balances} if self.balances.get(it) != other.balances.get(it))
        shown = (f"account {it} has {self.balances.get(it)} for {other.balances.get(it)}" for it in ids[:2])
        return ", ".join([f"it answers {self.answer} for {other.answer}"] * (self.answer != other.answer) + [*shown])


class Case(NamedTuple):
    name: str
    waited: Outcome
    # PostgreSQL's outcomes: behind the same wait, and of a statement that begins after the rival has committed.
    postgresqls: Outcome
    serial: Outcome

    def lost_updates(self):
        """The accounts that have lost a rival's 1000, or have another row's balance. New ones have ids above 500."""
        ours, serial = self.waited.balances, self.serial.balances
        return [it for it in range(1, 71) if (it in ours) != (it in serial) or abs(ours.get(it, 0) - serial.get(it, 0)) >= 100]


def statements():
    for partner, (rest, value) in PARTNERS.items():
        for side, source in SIDES.items():
            query = f"SELECT a.id, {value} AS rest FROM {source} a {rest} FOR UPDATE OF a"
            yield f"{side} | {partner} | charge", f"WITH due AS ({query}) UPDATE accounts t SET balance = due.rest FROM due WHERE t.id = due.id"
        if "d." not in value:
            value, source, pairs = value.replace("a.balance", "t.balance"), f"accounts a {rest}", "t.id = a.id AND t.shop = a.shop"
            merge = f"MERGE INTO accounts t USING {source} ON {pairs} WHEN MATCHED THEN UPDATE SET balance = {value}"
            yield f"target | {partner} | update", f"UPDATE accounts t SET balance = {value} FROM {source} WHERE {pairs}"
            yield f"target | {partner} | merge", merge
            yield f"target | {partner} | merge_or_insert", f"{merge} WHEN NOT MATCHED THEN INSERT VALUES (a.id + 500, 1, 0)"


def outcomes(s, cases, waits):
    """Starts to run the cases in databases of their own. Gives a function that waits for their outcomes."""
    def run(sessions, statement, rival):
        a, b, watcher = sessions
        a.must("DELETE FROM accounts; INSERT INTO accounts SELECT g, 1, 100 * g FROM generate_series(1, 70) g")
        if waits:
            a.must(f"BEGIN; {rival}")
            answer = blocked(b, statement, watcher, pause=0.002)
            a.must("COMMIT")
            answer = answer.result(60)
        else:
            a.must(rival)
            answer = b.rows(statement)
        return Outcome(answer, dict(a.rows("SELECT id, balance FROM accounts")))

    def lane(sessions, some):
        sessions[0].must(*SCHEMA)
        sessions[1].must("SELECT set_config(name, 'on', false) FROM pg_settings WHERE name = 'ledgerline.verify_rechecks'")
        return {name: run(sessions, statement, rival) for name, statement, rival in some}

    lanes = [meanwhile(lane, read_committed(s, 3), cases[first::LANES]) for first in range(LANES)]
    return lambda: {name: outcome for lane in lanes for name, outcome in lane.result().items()}


def matrix(*rivals):
    cases = [(f"{name} | {rival}", statement, RIVALS[rival]) for name, statement in statements() for rival in rivals]
    cases = [case for case in cases if re.search(os.environ.get("WAITS", ""), case[0])]
    assert cases, "WAITS matches no case"
    with server() as s, postgres() as reference:
        running = [outcomes(s, cases, waits=True), outcomes(reference, cases, waits=True), outcomes(reference, cases, waits=False)]
        results = [result() for result in running]
    judged = [Case(name, *(result[name] for result in results)) for name, _, _ in cases]
    assert all(isinstance(case.serial.answer, int) and case.serial.answer > 0 for case in judged), "a statement does nothing in PostgreSQL"
    return judged
