"""S2: in a procedure or DO block, a FOR loop whose body has a CALL or a COMMIT runs its whole query first, so it sells and locks rows that its EXIT would have spared.

The COMMIT need never be reached, and the called procedure need not have one. In a transaction block the same loop is right.
Promise: D50, D296 and D115.
Cause: `repeat` (crates/sql/executor/src/routine/interpret.rs) takes `go_round` whenever `may_suspend` (suspend.rs) holds, and `rounds` then
runs the query with `Wanted::All`. PostgreSQL makes the remaining rows only when a COMMIT is reached.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the cases without a CALL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, other, cases = Session(s.url), Session(s.url), []
    client.must("CREATE TABLE seats (id int PRIMARY KEY, sold bool)", "INSERT INTO seats SELECT generate_series(1, 50), false",
                "CREATE FUNCTION sell(seat int) RETURNS bool LANGUAGE sql AS 'UPDATE seats SET sold = true WHERE id = seat AND NOT sold RETURNING true'",
                "CREATE PROCEDURE report() LANGUAGE plpgsql AS 'BEGIN END'")
    for step in "NULL", "CALL report()":
        client.must("UPDATE seats SET sold = false",
                    f"DO $$ DECLARE got bool; BEGIN FOR got IN SELECT sell(n) FROM generate_series(1, 50) n LOOP {step}; EXIT WHEN got; END LOOP; END $$")
        cases.append((f"with {step}, the seats that were sold", client("SELECT count(*) FROM seats WHERE sold"), 1))
        worker = client.waiting(f"""DO $$ DECLARE seat int; BEGIN
            FOR seat IN SELECT id FROM seats ORDER BY id FOR UPDATE SKIP LOCKED LOOP {step}; EXIT; END LOOP; PERFORM pg_sleep(2); END $$""", 1)
        free = other("SELECT count(*) FROM (SELECT FROM seats FOR UPDATE SKIP LOCKED) free")
        cases.append((f"with {step}, whether another worker finds free seats", free >= 40, True))
        worker.result(30)
    expect_all(*cases)
