"""S5: A search for orphans, `NOT EXISTS (…) LIMIT 1`, takes ten times as long as the same search without its `LIMIT`, and as on 0.4.1, if there are none.

That is the usual outcome of such a check, and the form in which an ORM asks `exists()` or `first()`. The query now looks each row up in every partition.
Over 750,000 tickets and seven partitions of orders, the count took 5.7 s, and the search for one row was cancelled after 60 s.
A plain inner table is several times slower than in 0.4.1 too.

Promises: D256, and D557, whose "a lookup for each row of the page" is here a lookup for each row of the table and each partition.

Cause (read, and shown by EXPLAIN): `attach` in crates/sql/planner/src/optimize/join.rs, since 2018ba06. Under a `LIMIT`, `reached` takes an anti join to
end after `FEW_ROWS` outer rows, as a left join does, however few of those lack a partner. `partition::looked_up` then chooses lookups, and nothing revises that as it runs.

Suggested fix: divide by the share of rows that have no partner, or go over to the hash join once the lookups have cost as much as that would.

It showed in every run. 0.4.1 holds.
Control: ON_POSTGRES=1. With CONTROL=1 the searches have no `LIMIT`, and the test holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

LIMIT = "" if os.environ.get("CONTROL") else "LIMIT 1"
ORPHANS = "FROM tickets WHERE NOT EXISTS (SELECT FROM orders WHERE orders.id = tickets.order_id)"


def seconds(sql, text, wanted):
    times = []
    for _ in range(3):
        began = time.monotonic()
        answer = sql.rows(text)
        times.append(time.monotonic() - began)
        assert answer == wanted, answer
    return min(times)


with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE orders (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)",
        *(f"CREATE TABLE orders_{month} PARTITION OF orders FOR VALUES IN ({month})" for month in range(60)),
        "INSERT INTO orders SELECT i, i % 60 FROM generate_series(1, 30000) i",
        "CREATE TABLE tickets (id int PRIMARY KEY, order_id int)",
        "INSERT INTO tickets SELECT i, i FROM generate_series(1, 30000) i",
        "ANALYZE",
    )
    whole = seconds(sql, f"SELECT count(*) {ORPHANS}", [(0,)])
    first = seconds(sql, f"SELECT id {ORPHANS} {LIMIT}", [])
    print(f"counting the orphans took {whole:.2f} s, and looking for one {first:.2f} s")
    if first > 3 * whole + 0.2:
        raise Bug(f"looking for one orphan took {first / whole:.0f} times as long as counting them all")
