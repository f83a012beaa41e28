"""S1: After setval, a gateway with a void block sets the sequence back, and numbers that have been stored since are given again.

execute/sequence.rs `next` gives the rest of its spent block back, by moving the stored position to the last number that it used,
if the position is `lent` and equals the block's end. It takes that to mean that nobody has drawn since. But setval(max(id)), as
an ORM's "reset sequences" runs it, puts the position within the old block, and others' draws then carry it to that end again.
It shows only if the first gateway comes back at just that position, which this arranges.
Fix: store with the position who took the last block, or a count of setval calls, and give back only to that.
"""
# Slow set: takes long.
from rig import *

ISSUE, POSITION = "INSERT INTO invoices DEFAULT VALUES", "SELECT last_value FROM invoices_number_seq"

with server() as s:
    first, second = Session(s.urls[0]), Session(s.urls[1])
    first.must("CREATE TABLE invoices (number serial)", "ALTER SEQUENCE invoices_number_seq CACHE 32")
    # A rush at the first gateway leaves it with a block that is mostly unused.
    for _ in range(20):
        first.must("INSERT INTO invoices SELECT FROM generate_series(1, 50)")
        end, highest = first(POSITION), first("SELECT max(number) FROM invoices")
        if end - highest > 100:
            break
    second.must("SELECT setval('invoices_number_seq', max(number)) FROM invoices")
    # A smaller rush at the second, and then a trickle, until the sequence stands where that block ended.
    second.must("INSERT INTO invoices SELECT FROM generate_series(1, 20)")
    time.sleep(11)
    deadline = time.time() + 200
    while second(POSITION) < end or second("SELECT max(number) FROM invoices") < end:
        if time.time() > deadline:
            raise RuntimeError("the sequence did not get there")
        second.must(ISSUE)
        time.sleep(0.55 if second("SELECT max(number) FROM invoices") % 12 == 0 else 0)
    first.must(ISSUE, ISSUE)
    expect(first.rows("SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"), [], what="numbers that were given twice")
