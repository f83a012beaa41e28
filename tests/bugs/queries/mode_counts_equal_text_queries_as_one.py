"""S2: `mode()` counts text queries that differ only in their marks apart, and so gives a value that is not the commonest.

Promise: D50. 0.4.0 has the bug too: it is a variant that 16a8f0f7 left.
Likely cause, not traced: the values are sorted without their marks, but runs of equal ones are counted by their bytes.
Seen 3 of 3 on a4888201. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

QUERY = "SELECT (mode() WITHIN GROUP (ORDER BY %s))::text LIKE '%%jazz%%' FROM unnest('{jazz:A,jazz:B,jazz,rock,rock}'::tsquery[]) q"

with server() as s:
    one = Session(s.url)
    expect_all(*[(f"whether the commonest {value} is jazz", one(QUERY % value), True) for value in ("q", "ARRAY[q]", "ROW(q, 1)")])
