"""S2: an OR that is read through two indexes silently misses rows, in SELECT, UPDATE and DELETE, if two of its alternatives share an index.

`(event = 1 AND status = 'free') OR event = 2 OR id = 77`, with an index on (event, section, status), finds only the free seats of event 2.
Under NOT IN, the same condition makes a DELETE remove rows that it should keep.
Promises: D149, D57 and D50.
Cause: `union` (crates/sql/planner/src/optimize/rivals.rs) adds an alternative's ranges to the part that already reads that index, and keeps
that part's `later_limits`. So the first alternative's test of a later key column drops the entries of the others. EXPLAIN shows it.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 leaves out the index of three columns, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

SEATS = [dict(id=n, event=n % 100, status=("free", "held", "sold")[n % 3], holder=n % 1000) for n in range(1, 3001)]
CONDITIONS = {
    "(event = 1 AND status = 'free') OR event = 2 OR id = 77":
        lambda id, event, status, holder: (event, status) == (1, "free") or event == 2 or id == 77,
    "(event = 1 AND status = 'free') OR (event = 2 AND status = 'held') OR holder = 77":
        lambda id, event, status, holder: (event, status) in [(1, "free"), (2, "held")] or holder == 77,
    "(event, status) IN ((1, 'free'), (2, 'held')) OR holder = 77":
        lambda id, event, status, holder: (event, status) in [(1, "free"), (2, "held")] or holder == 77,
}

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE seats (id int PRIMARY KEY, event int, section int, status text, holder int, price int)",
        "INSERT INTO seats SELECT n, n % 100, n % 7, (ARRAY['free', 'held', 'sold'])[n % 3 + 1], n % 1000, n FROM generate_series(1, 3000) n",
        "CREATE INDEX ON seats (holder)",
        f"CREATE INDEX ON seats ({'event' if os.environ.get('CONTROL') else 'event, section, status'})")
    cases = []
    for condition, holds in CONDITIONS.items():
        wanted = sum(holds(**seat) for seat in SEATS)
        for statement, count in [(f"SELECT count(*) FROM seats WHERE {condition}", wanted),
                                 (f"UPDATE seats SET price = 0 WHERE {condition}", wanted),
                                 (f"DELETE FROM seats WHERE id NOT IN (SELECT id FROM seats WHERE {condition})", len(SEATS) - wanted)]:
            session.must("BEGIN")
            cases.append((statement, session(statement), count))
            session.must("ROLLBACK")
    expect_all(*cases)
