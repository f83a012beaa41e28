"""S3: A role under a policy works out the values of hidden rows from `ledgerline.trace`, with no privilege but SELECT and the default TEMPORARY.

A statement that fails gets no trace, and its events are sent after the next one that succeeds. If a few temporary tables have come and gone
in between, in any session, and that next statement is a SHOW, the trace is not withheld. It says "storage has answered 4 lookups" for the
four hidden rows that the index led to. Ten rounds give another promoter's largest payout exactly.

Promises: D410 (a trace tells nothing of rows that its role cannot read), D172.

Cause (read, and borne out by the control): `send_trace` in crates/sql/session/src/session/trace.rs judges the tables of the events by the
session's present catalog, and `hides_rows` is false for an oid that this lacks. `Sessions::drop_old_catalogs` (crates/sql/context/src/activity.rs)
gives a session at rest a blank catalog once its own has left the thread's cache of four versions, and SHOW loads none.

Suggested fix: take an unknown table for a hidden one, and judge or discard the events when their statement fails.

It showed in 4 runs of 4. 0.4.1 withholds no trace at all.
The control: with CONTROL=1 no temporary table is made. It holds.
"""
import re

from rig import *

LARGEST = 731

with cluster(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must(
        "CREATE USER portal", "CREATE TABLE payouts (id int PRIMARY KEY, promoter int, amount int, note text)", "CREATE INDEX ON payouts (amount)",
        f"INSERT INTO payouts VALUES (1, 2, {LARGEST}, 'a'), (2, 2, 120, 'b'), (3, 1, 5, 'c')",
        "ALTER TABLE payouts ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON payouts USING (promoter = 1)", "GRANT SELECT ON payouts TO portal")
    portal, notices = Session(running.url, user="portal"), []
    # One of these shares a thread with the first.
    others = [Session(running.url, user="portal") for _ in range(16)]
    portal.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert portal("SELECT max(amount) FROM payouts") == 5
    portal.must("SET ledgerline.trace = on")

    def lookups(least):
        notices.clear()
        assert portal(f"SELECT 1 / count(note) FROM payouts WHERE amount >= {least}") == "22012"
        for _ in range(6):
            if not os.environ.get("CONTROL"):
                others[0].must("CREATE TEMPORARY TABLE passing ()", "DROP TABLE passing")
            for other in others:
                other.must("SELECT FROM payouts")
        portal.must("SHOW TimeZone")
        return len(re.findall(r"answered \d+ lookups", " ".join(notices)))

    low, high = 10, 1024
    lookups(high)
    for_none = lookups(high)
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if lookups(middle) > for_none else (low, middle)
    print(f"the role's guess is {low}")
    if low == LARGEST:
        raise Bug(f"the role has worked out another promoter's largest payout: {low}")
