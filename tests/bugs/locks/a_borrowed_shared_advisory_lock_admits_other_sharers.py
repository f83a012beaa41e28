"""S5: a shared advisory lock that a transaction takes under its session's exclusive one keeps other sharers out until the transaction ends, even if the session unlocks.

Seen on 255b9289. The transaction borrows the session's lock, which keeps its mode.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("SELECT pg_advisory_lock(1)", "BEGIN", "SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_unlock(1)")
    b.must("SET lock_timeout = 1000")
    expect_all(("an exclusive lock", b("SELECT pg_try_advisory_lock(1)"), False), ("a shared one", b("SELECT 1 FROM pg_advisory_xact_lock_shared(1)"), 1))
