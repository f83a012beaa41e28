"""S2: at PostgreSQL's READ COMMITTED, a function that locks a row or deletes a parent and then catches an exception always fails with 40001.

There is no other session, and no retry helps. Alone, the statement runs about a thousand times first.
Cause: a routine's new lock has the statement run once more "with its locks in hand" (`has_missed_sharers`, crates/sql/executor/src/execute.rs).
But the handler's `rollback_to` has given the lock back, so each run takes it anew, until `MOST_CATCH_UPS`
(crates/commit/transaction/src/state/read_committed.rs).
Fix: keep a statement's locks across its handlers until its last run, or catch up at the lock itself.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a = Session(s.url)
    a.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "CREATE TABLE orders (wallet int REFERENCES wallets)",
           "INSERT INTO wallets VALUES (1, 0)", "INSERT INTO orders VALUES (1)", """
        CREATE FUNCTION pay() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT balance FROM wallets WHERE id = 1 FOR UPDATE) < 5 THEN RAISE EXCEPTION 'too poor'; END IF;
            RETURN true;
        EXCEPTION WHEN raise_exception THEN RETURN false; END $$""", """
        CREATE FUNCTION close() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            DELETE FROM wallets WHERE id = 1;
            RETURN true;
        EXCEPTION WHEN foreign_key_violation THEN RETURN false; END $$""")

    def in_a_block(text):
        a.must("BEGIN")
        return a(text), a.must("ROLLBACK")

    expect_all(("pay()", in_a_block("SELECT pay()")[0], False), ("close()", in_a_block("SELECT close()")[0], False))
