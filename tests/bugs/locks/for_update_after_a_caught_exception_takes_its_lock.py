"""S2: after a PL/pgSQL handler has run, FOR UPDATE returns a row without locking it, and two holders both commit.

Cause: a statement that reads a row by its key claims it ahead, and keeps the checker's answer in `Places::ahead`. If the row
turns out not to match and an exception is caught, `Transaction::rollback_to` releases that claim (`leave_unwritten_places`
in crates/commit/transaction/src/locks/positions.rs) but keeps `ahead`. The next lock of that row, in the same call, takes the old
`Reply::Turn` for a grant (`await_turn` in locks/waiting.rs). No place exists, so nothing is promised or confirmed at COMMIT either.
Fix: drop `ahead` whenever one of its places is left, and assert in `hold` that the place exists.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, state text)", "INSERT INTO seats VALUES (1, 'held')", """
        CREATE FUNCTION lock_seat(wanted int) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE found_state text;
        BEGIN
            SELECT state INTO STRICT found_state FROM seats WHERE id = wanted AND state = 'free' FOR UPDATE;
            RETURN found_state;
        EXCEPTION WHEN no_data_found THEN
            SELECT state INTO found_state FROM seats WHERE id = wanted FOR UPDATE;
            RETURN found_state;
        END $$""")
    a.must("BEGIN", "SELECT lock_seat(1)")
    expect(b("SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT"), "55P03", what="a second FOR UPDATE of the locked row")
