"""S2: where SERIALIZABLE is the default, a lone `SELECT txid_current()` always fails with "reads too many separate rows" (54000).

Cause: `plan_and_run` (crates/sql/session/src/session/run.rs) stops tracking reads for a lone statement that does not write. But an id is
a write (`record_outcome`), and `make_attempts` (crates/commit/transaction/src/commit.rs) refuses a serializable commit whose reads are incomplete.
Fix: run such a statement at snapshot isolation, as is done for READ ONLY.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("SET default_transaction_isolation = 'serializable'")
    expect(a("SELECT txid_current() > 0"), True, what="SELECT txid_current()")
