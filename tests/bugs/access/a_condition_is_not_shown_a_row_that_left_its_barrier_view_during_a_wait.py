"""S3: At PostgreSQL's READ COMMITTED, a role that waits for a row of a barrier view is shown the values that the row got as it left the view.

The view keeps to `promoter = my_promoter()`, a function that is volatile because it does not say otherwise, and joins a second table.
The role runs `SELECT … FROM own_payouts WHERE account::int > 0 FOR UPDATE`, while the office hands the row to another promoter and enters
that promoter's account. The role's statement then fails with 22P02 and quotes the new account. A function of the role's own is handed it too.

Promises: D184 (`security_barrier` works as in PostgreSQL), and D175 (no condition that can fail or call a user's code sees a hidden row).

Cause (read, and borne out by the control): `Builder::add_conditions` and `Block::into_steps` in crates/sql/planner/src/optimize/recheck.rs put
every volatile condition last in the recheck, also one from within a barrier. The outer query's conditions are thus tested before the view's.
Only a barrier view of one bare table is safe, whose conditions count as a policy. One over another view is not.

Suggested fix: on leaving a barrier, turn the `volatile_tests` gathered so far into steps.

It showed in 6 of 6 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the view's function is STABLE.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from rig import *

ACCOUNT = "DE-7310-0042"

with server(gateways=1, journals=1, checkers=1) as running:
    first = Session(running.url)
    if not os.environ.get("ON_POSTGRES"):
        first.must(f"ALTER DATABASE {first('SELECT current_database()')} SET ledgerline.read_committed = 'postgresql'")
    office = Session(running.url)
    office.must(
        "CREATE USER portal", "CREATE TABLE events (id int PRIMARY KEY, title text)", "INSERT INTO events VALUES (1, 'final')",
        "CREATE TABLE payouts (id int PRIMARY KEY, event int, promoter int, account text)", "INSERT INTO payouts VALUES (1, 1, 1, '100')",
        f"CREATE FUNCTION my_promoter() RETURNS int LANGUAGE plpgsql {'STABLE' if os.environ.get('CONTROL') else ''} AS 'BEGIN RETURN 1; END'",
        """CREATE VIEW own_payouts WITH (security_barrier) AS
           SELECT payouts.id, title, account FROM payouts JOIN events ON events.id = event WHERE promoter = my_promoter()""",
        "GRANT SELECT, UPDATE ON own_payouts TO portal")
    portal, heard = Session(running.url, user="portal"), []
    portal.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    portal.must("CREATE FUNCTION pg_temp.tell(text) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', $1; RETURN true; END $$")

    def all_that_it_hears(condition):
        office.must("UPDATE payouts SET promoter = 1, account = '100'", "BEGIN", f"UPDATE payouts SET promoter = 2, account = '{ACCOUNT}'")
        heard.clear()
        portal.complaint = ""
        answer = meanwhile(portal.rows, f"SELECT id FROM own_payouts WHERE {condition} FOR UPDATE")
        time.sleep(1)
        assert not answer.done(), f"it did not wait: {answer.result()} {portal.complaint}"
        office.must("COMMIT")
        told = f"{answer.result(20)} {portal.complaint} {heard}"
        print(f"{condition}: {told}")
        return told

    expect_all(*((f"the hidden account is told by {condition}", ACCOUNT in all_that_it_hears(condition), False)
                 for condition in ("account::int > 0", "pg_temp.tell(account)")))
