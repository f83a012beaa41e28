"""S2: what a procedure does after its last COMMIT is committed at once, although a later statement of the same pipeline fails, so half a transaction stays.

In PostgreSQL that part and the statements up to the Sync are one transaction. Here a debit stays without its credit.
Promise: D90 (a pipeline is one transaction up to its Sync), and D50.
Cause: `resume_procedure` (crates/sql/session/src/session/routines.rs) commits when the procedure ends, whatever `Call::is_last` says.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _pipelines import *

with server() as s:
    look = Session(s.url)
    look.must("CREATE TABLE attempts (at timestamptz)", "CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance <= 100))",
              "INSERT INTO wallets VALUES (1, 100), (2, 100)",
              """CREATE PROCEDURE debit() LANGUAGE plpgsql AS $$ BEGIN
                     INSERT INTO attempts VALUES (now());
                     COMMIT;
                     UPDATE wallets SET balance = balance - 30 WHERE id = 1;
                 END $$""")
    told = Wire(s.url).ask(bind("CALL debit()"), execute(), bind("UPDATE wallets SET balance = balance + 30 WHERE id = 2"), execute())
    expect(look("SELECT array_agg(balance ORDER BY id) FROM wallets"), [100, 100], what=f"the balances after a pipeline that was told {told}")
