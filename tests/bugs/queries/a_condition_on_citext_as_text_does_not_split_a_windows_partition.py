"""S2: A condition that compares a citext column as text is tested before a window that is partitioned by that column, so the window misses rows.

One buyer has paid as `Box@example.com` and as `box@example.com`. A report gives each payment with its buyer's total, and is then
narrowed to one spelling. The total leaves out the other spelling. A parameter of type text is enough, with no cast.

Promises: D151 (citext gives PostgreSQL 18's answer) and D57 (the choice of a plan changes no answer).
PostgreSQL 15.18 has the same fault, and 18.6 does not. So ON_POSTGRES=1 needs NEWER_POSTGRES.

Cause (read): `push_below` in crates/sql/planner/src/optimize.rs moves a condition below a window, a grouping or a DISTINCT if it reads only their
keys. That is right only if the condition cannot tell two equal keys apart.

Suggested fix: keep a condition above if it uses a citext key other than by citext's own operators.

It showed in 3 of 3 runs. 0.4.1 has it too.
The controls: it holds on PostgreSQL 18 (ON_POSTGRES=1), and with CONTROL=1, where OFFSET 0 keeps the condition above the window.
"""
# Expected to fail until its bug is fixed.
from _newer import *

FENCE = "OFFSET 0" if os.environ.get("CONTROL") else ""

with newer_postgres(18) if os.environ.get("ON_POSTGRES") else cluster() as running:
    admin = Session(running.url)
    admin.must("CREATE ROLE reporter LOGIN", "CREATE EXTENSION citext", "GRANT CREATE ON SCHEMA public TO reporter")
    sql = Session(running.url, user="reporter")
    sql.must("CREATE TABLE payments (id int PRIMARY KEY, buyer citext, cents int)",
             "INSERT INTO payments VALUES (1, 'Box@example.com', 100), (2, 'box@example.com', 20), (3, 'box@example.com', 3)",
             f"CREATE VIEW report AS SELECT id, buyer, sum(cents) OVER (PARTITION BY buyer) AS total FROM payments {FENCE}",
             "PREPARE of_buyer (text) AS SELECT id, total FROM report WHERE buyer = $1 ORDER BY id")
    assert sql.rows("SELECT id, total FROM report ORDER BY id") == [(1, 123), (2, 123), (3, 123)]
    expect_all(("a parameter of type text", sql.rows("EXECUTE of_buyer('box@example.com')"), [(2, 123), (3, 123)]),
               ("a cast", sql.rows("SELECT id, total FROM report WHERE buyer::text = 'Box@example.com'"), [(1, 123)]))
