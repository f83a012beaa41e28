"""S5: One `UPDATE` may swap two rows' places under an exclusion constraint, which PostgreSQL refuses. A PostgreSQL subscriber with that constraint cannot apply it, and stops.

A swap of unique values is sent by way of a NULL, or refused. One under an exclusion constraint is sent as two plain updates, of which the first overlaps the second's old row.
The rows in Ledgerline are right. This describes release 0.4.
"""
# Slow set: takes long.
from _subscriber import eventually, subscribe
from rig import Session, expect, postgres, server

with server() as s, postgres() as p:
    shop, nights = Session(s.url), "SELECT id, lower(nights) FROM bookings ORDER BY id"
    shop.must("CREATE TABLE bookings (id int PRIMARY KEY, nights int4range NOT NULL, EXCLUDE USING gist (nights WITH &&))",
              "INSERT INTO bookings VALUES (1, '[1,2)'), (2, '[2,3)')")
    copy = subscribe(s.url, p.url)
    expect(shop("UPDATE bookings SET nights = int4range(3 - id, 4 - id)"), 2, "23P01", what="the swap")
    shop.must("INSERT INTO bookings VALUES (3, '[3,4)')")
    wanted = shop.rows(nights)
    expect(eventually(lambda: copy.rows(nights), wanted, 10), wanted, what="the subscriber's bookings")
