"""S5: An exclusion constraint's index does not serve `&&`, so a query such as `WHERE room = $1 AND during && $2` reads all of that room's rows.

Seen on da644a2b: 88 ms for 40,000 bookings, against 0.7 ms on PostgreSQL. exclusion.md says that the constraint's index does not serve `&&`, and schema.md refuses other GiST indexes.
The constraint's own check reads just two neighbours, so the index has what is needed.
"""
# Slow set: takes long.
import re

from rig import *

QUERY = """SELECT id FROM rooms r WHERE NOT EXISTS (SELECT FROM stays WHERE room = r.id AND nights && daterange('2026-07-01', '2026-07-04'))"""

with server() as s:
    Session(s.url).must("CREATE USER shop", "GRANT ALL ON SCHEMA public TO shop", "CREATE EXTENSION btree_gist")
    a = Session(s.url, user="shop")
    a.must("CREATE TABLE rooms (id int PRIMARY KEY)",
           "INSERT INTO rooms SELECT generate_series(0, 5)",
           "CREATE TABLE stays (id int PRIMARY KEY, room int, nights daterange, EXCLUDE USING gist (room WITH =, nights WITH &&))",
           "INSERT INTO stays SELECT n, n % 4, daterange(date '2000-01-01' + n / 4, date '2000-01-02' + n / 4) FROM generate_series(1, 40000) n", "ANALYZE")
    time.sleep(1.5)
    assert len(a.rows(QUERY)) == 2, "a wrong answer is another bug"
    plan = str(a.rows(f"EXPLAIN ANALYZE {QUERY}"))
    read = sum(map(int, re.findall(r"Rows Read: (\d+)", plan) or re.findall(r"Removed by Filter: (\d+)", plan)))
    if read > 5000:
        raise Bug(f"{read} rows were read to test three nights")
