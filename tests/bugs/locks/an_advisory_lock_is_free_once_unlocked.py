"""S2: inside a transaction pg_advisory_unlock returns true and keeps the lock, so others are refused it, or wait until the transaction ends.

docs/sql.md admits it. Drivers that begin a transaction by themselves (psycopg, JDBC without autocommit) always meet it.
crates/sql/executor/src/services/advisory.rs: `call` only notes the unlock, and `Locks::give_up` runs when the transaction ends.
Fix: give the lock up at once if the transaction has written nothing under it, and otherwise too, without fencing its commit by it.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("SELECT pg_advisory_lock(1)", "BEGIN")
    if a("SELECT pg_advisory_unlock(1)") is True:
        time.sleep(1)
        expect(b("SELECT pg_try_advisory_lock(1)"), True, what="trying a lock a second after it was unlocked")
