"""S5: a transaction that has created a temporary table still gets 40001 for a rival's booking that does not overlap its own.

Promise: D170 ("it refuses nobody wrongly"). Neither it nor docs/sql/exclusion.md lists this case. 0.4.0 has the bug too.
Cause, by reading: `tolerate_in_gaps` (crates/commit/transaction/src/state/gaps.rs) gives up after any change of schema by the transaction.
Seen in every run on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, which creates no table.
"""
import os

from rig import Session, expect, server

with server() as s:
    booker, other = Session(s.urls[0]), Session(s.urls[1])
    booker.must("CREATE TABLE bookings (days int4range, EXCLUDE USING gist (days WITH &&))", "BEGIN")
    if not os.environ.get("CONTROL"):
        booker.must("CREATE TEMP TABLE wishes (days int4range) ON COMMIT DROP")
    booker.must("INSERT INTO bookings VALUES ('[10,20)')")
    other.must("INSERT INTO bookings VALUES ('[400,410)')")
    expect(booker("COMMIT"), -1, what="the commit")
