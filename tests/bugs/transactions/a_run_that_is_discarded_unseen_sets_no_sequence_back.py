"""S2: the gateway silently runs a call again although its first run has set a sequence back and the second does not, so `nextval` repeats numbers and nobody is told.

The function restarts the numbers once a day, guarded by the day's primary key or by a counter. In PostgreSQL the second caller waits at the
guard. Here both pass it and call `setval`. The loser's second run takes the other branch, and the call succeeds.
Promise: D90 (a retry is one that the client cannot tell), D32 and D135.
Cause: `go_back_to` (crates/sql/context/src/context/rerun.rs) keeps the first run's `Set` and its `Draw`s, and nothing fails a second run that
ends without having come to that `Set`. `is_set_back_too_soon` is asked only by a `nextval` of the same request.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

RESTART = "PERFORM pg_sleep(delay); PERFORM setval('numbers', 1, false);"
GUARDS = {
    "a primary key": f"INSERT INTO days VALUES (2); {RESTART} EXCEPTION WHEN unique_violation THEN NULL;",
    "a counter": f"UPDATE days SET shift = shift + 1 WHERE day = 1 AND shift < 2; IF FOUND THEN {RESTART} END IF;",
}

with server() as s:
    slow, quick, cases = Session(s.url), Session(s.urls[1]), []
    for name, guard in GUARDS.items():
        quick.must("DROP TABLE IF EXISTS days", "DROP SEQUENCE IF EXISTS numbers", "CREATE SEQUENCE numbers START 500",
                   "CREATE TABLE days (day int PRIMARY KEY, shift int)", "INSERT INTO days VALUES (1, 1)",
                   f"CREATE OR REPLACE FUNCTION open_day(delay float) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {guard} END $$")
        first = slow.waiting("SELECT open_day(1.5)")
        told = [quick("SELECT open_day(0)")]
        numbers = [quick("SELECT nextval('numbers')") for _ in range(2)]
        told.append(first.result(30))
        numbers += [slow("SELECT nextval('numbers')") for _ in range(2)]
        if "40001" not in told:
            cases.append((f"with {name}, the numbers after two calls that succeeded", numbers, sorted(set(numbers))))
    expect_all(*cases)
