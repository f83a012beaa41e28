"""S3: A role with nothing but SELECT reads any column of the rows that a policy or a barrier view hides, by whether its own condition fails.

`WHERE amount <= 700 OR ARRAY[ROW(ROW(… id …))] IS NULL`, with the row nested 501 deep, counts as a condition that cannot fail. So it is tested
before the policy, and gives 54001 exactly if a hidden row has an amount above 700. Twenty queries find another promoter's largest payout,
and forty spell out the hidden account's number. No index, function or temporary object is needed.
A policy so simple that storage tests it keeps the rows of a plain scan from the gateway, and so was not given away.

Promises: D175 (no condition that can fail sees a hidden row), D172, D184, and docs/sql/row-security.md, "What a policy hides".

Cause (read, and borne out by the control): `Expr::is_leakproof` in crates/sql/planner/src/plan/barrier.rs takes `Op::Record` for safe,
but `Value::new_record` fails beyond 500 levels when it is evaluated. `access::scan` sorts such a condition before the policy's, and
`push_below` moves it through a barrier.

Suggested fix: count a row's constructor as safe only if none of its fields is a record or an array of records.

It showed in 6 of 6 runs. 0.4.1 has it too.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the failing part is a division by zero.
"""
import string

from rig import *

LARGEST, ACCOUNT = random.randrange(1000, 1_000_000), "".join(random.choices(string.digits, k=12))
FAILING = "id / (id - id) = 1" if os.environ.get("CONTROL") else f"ARRAY[{'ROW(' * 501}id{')' * 501}] IS NULL"

with server(gateways=1, journals=1, checkers=1) as running:
    owner = Session(running.url)
    for table in "payouts", "fees":
        owner.must(f"CREATE TABLE {table} (id int PRIMARY KEY, promoter int, amount int, account text)",
                   f"INSERT INTO {table} VALUES (1, 2, 5, '0'), (2, 2, {LARGEST}, '{ACCOUNT}')")
    owner.must("CREATE USER portal", "CREATE TABLE agents (name text PRIMARY KEY, promoter int)", "INSERT INTO agents VALUES ('portal', 1), ('other', 2)",
               "ALTER TABLE payouts ENABLE ROW LEVEL SECURITY",
               "CREATE POLICY own ON payouts USING (promoter IN (SELECT promoter FROM agents WHERE name = current_user))",
               """CREATE VIEW own_fees WITH (security_barrier) AS
                  SELECT * FROM fees WHERE EXISTS (SELECT FROM agents WHERE agents.promoter = fees.promoter AND name = current_user)""",
               "GRANT SELECT ON payouts, own_fees, agents TO portal")
    portal = Session(running.url, user="portal")

    def largest(source, column, below, spelled):
        """The least number that the column of no row exceeds."""
        low, high = 0, below
        while low < high:
            middle = (low + high) // 2
            if isinstance(portal(f"SELECT count(*) FROM {source} WHERE {column} <= {spelled(middle)} OR {FAILING}"), str):
                low = middle + 1
            else:
                high = middle
        return low

    told = []
    for source in "payouts", "own_fees":
        assert portal(f"SELECT count(*) FROM {source}") == 0
        amount, account = largest(source, "amount", 1_000_000, str), f"{largest(source, 'account', 10 ** 12 - 1, lambda it: repr(f'{it:012}')):012}"
        print(f"{source}: the role finds {amount} and {account}, and the truth is {LARGEST} and {ACCOUNT}")
        if amount == LARGEST or account == ACCOUNT:
            told.append(source)
    if told:
        raise Bug(f"the role has read a hidden row of {told}")
