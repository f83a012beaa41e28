"""S1: under PostgreSQL's READ COMMITTED, `UPDATE … SET n = n + 1 … RETURNING f(id)` overwrites a rival's acknowledged update if one checker is killed meanwhile.

`f` is a volatile routine that reads the table. Deposits of 10 and 1 are both acknowledged, and the balance is 1.
Promise: B2, D39 (an update loses nothing), and B4.
Cause: a checker that has just taken over grants a lock before it has read the row's last changes (`answer` in crates/commit/checker/src/lib.rs), and
leaves those to the check at COMMIT. But `write_early` (crates/sql/executor/src/routine/nesting.rs) puts the row during the routine's statement, so the
write's base (`base_on_snapshot` in crates/commit/transaction/src/state/read_committed.rs) is that later snapshot, and not the one at which the row was read.
Seen in 3 of 3 runs. It holds with CONTROL=1, which kills nothing, and also with a plain `RETURNING balance`.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _crowd import *
from _failover import *

with cluster(checkers=2) as s:
    use_read_committed(s)
    Session(s.url).must(
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        f"INSERT INTO wallets SELECT generate_series(0, {CLIENTS - 1})",
        "CREATE FUNCTION is_approved(seconds float8) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(seconds); RETURN true; END $$",
        "CREATE FUNCTION balance_of(wallet int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT balance FROM wallets WHERE id = wallet); END $$",
    )
    lose_no_deposit(s, lambda id: f"UPDATE wallets SET balance = balance + 1 WHERE id = {id} AND is_approved({pause_of(id)}) RETURNING balance_of(id)")
