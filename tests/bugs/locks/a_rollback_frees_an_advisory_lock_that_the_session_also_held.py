"""S2: a transaction's advisory lock outlasts ROLLBACK TO if the session held the same lock, so pg_try_advisory_lock fails though both are gone.

Seen at fce66e0 and at 95cb781. It is free once the transaction ends.
Cause: `Entry::is_kept` (crates/sql/executor/src/services/advisory.rs) knows nothing of savepoints.
Fix: keep it with what a savepoint restores.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("SELECT pg_advisory_lock(1)", "BEGIN", "SAVEPOINT before", "SELECT pg_advisory_xact_lock(1)", "ROLLBACK TO before",
           "SELECT pg_advisory_unlock(1)")
    expect(b("SELECT pg_try_advisory_lock(1)"), True, what="taking the lock")
