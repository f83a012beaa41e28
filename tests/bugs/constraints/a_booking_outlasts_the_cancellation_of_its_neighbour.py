"""S5: Under an exclusion constraint, a booking that overlaps nothing fails with 40001 if the booking before it is cancelled meanwhile.

It also fails if another comes between its neighbours, and it then has to move its snapshot for a changed row.
Promise: D170 ("it refuses nobody wrongly").
Cause: only a commit compares a rival's entry, and it cannot look beyond a neighbour that has gone. See journal/bugs/bookings-a-year-apart-met.md.
It holds with ON_POSTGRES=1.
"""
from rig import *

with server() as s:
    booker, other = Session(s.urls[0]), Session(s.urls[1])
    booker.must("CREATE TABLE bookings (days int4range, EXCLUDE USING gist (days WITH &&))", "INSERT INTO bookings VALUES ('[1,2)')",
                "CREATE TABLE notes (id int PRIMARY KEY, note text)", "INSERT INTO notes VALUES (1)")
    booker.must("BEGIN", "INSERT INTO bookings VALUES ('[10,20)')")
    other.must("DELETE FROM bookings WHERE days = '[1,2)'")
    cancelled = booker("COMMIT")
    booker.must("BEGIN", "INSERT INTO bookings VALUES ('[30,40)')")
    other.must("INSERT INTO bookings VALUES ('[50,60)'); UPDATE notes SET note = 'other'")
    expect_all(("COMMIT after the cancellation", cancelled, -1), ("an update of a changed row", booker("UPDATE notes SET note = 'own'"), 1))
