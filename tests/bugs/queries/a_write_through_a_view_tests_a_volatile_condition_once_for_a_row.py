"""S2: An UPDATE … FROM or a DELETE … USING whose target is a plain view runs a volatile condition on the target for each joined row, and so charges a wallet three times.

Promise: D50. One session, no fault. 0.4.0 has the bug too.
Cause, by reading: `once_for_each_row` (crates/sql/planner/src/bind/volatile.rs) finds no table behind a view that is a write's target.
Seen in 2 of 2 runs. Control: the table itself is right; all are on PostgreSQL.
"""
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE wallets (id int PRIMARY KEY, n int)", "CREATE VIEW purses AS SELECT * FROM wallets", "INSERT INTO wallets VALUES (5, 0)",
           "CREATE TABLE tickets (wallet int)", "INSERT INTO tickets VALUES (5), (5), (5)", "CREATE TABLE charges (wallet int)",
           "CREATE FUNCTION charge(w int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN INSERT INTO charges VALUES (w); RETURN true; END $$")
    for target in "wallets", "purses":
        for write in f"UPDATE {target} w SET n = 1 FROM", f"DELETE FROM {target} w USING":
            a.must("BEGIN", f"{write} tickets t WHERE t.wallet = w.id AND w.id = 5 AND charge(w.id)")
            cases.append((write, a("SELECT count(*) FROM charges"), 1))
            a.must("ROLLBACK")
    expect_all(*cases)
