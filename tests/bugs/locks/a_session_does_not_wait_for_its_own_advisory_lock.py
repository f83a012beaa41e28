"""S4: pg_advisory_lock(k) hangs for ever in a transaction that already holds pg_advisory_xact_lock(k).

Cause: `Locks::take` (crates/sql/executor/src/services/advisory.rs) writes the lock's row in a transaction of its own, whose claim
is blocked by the caller's. That is taken for `Holder::Another`, and `acquire` polls without end. The `try` form says false.
Fix: if the caller's transaction holds the key, hand it over to the session, or refuse with 0A000.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("BEGIN", "SELECT pg_advisory_xact_lock(1)")
    b.must("BEGIN", "SELECT pg_advisory_xact_lock(2)")
    expect_all(
        ("pg_advisory_lock", within(5, meanwhile(a, "SELECT pg_advisory_lock(1)")), "", "0A000"),
        ("pg_try_advisory_lock", b("SELECT pg_try_advisory_lock(2)"), True, "0A000"),
    )
