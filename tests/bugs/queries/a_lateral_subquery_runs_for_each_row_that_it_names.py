"""S2: a volatile LATERAL subquery runs only once if its reference to the outer row is in a column that nobody reads, so all rows get the same values.

Naming an outer column in the select list is the usual way to make `LATERAL (SELECT random() …)` run for each row.
`liveness::prune` in crates/sql/planner/src/optimize/liveness.rs drops the unread column before joins are planned, and `attach` in
optimize/join.rs then finds no free slot and reads the subquery once, for a hash join.
Fix: note at binding that the subquery is lateral, and keep it so if it is volatile.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE fans (id int PRIMARY KEY)", "INSERT INTO fans SELECT generate_series(1, 50)")
    tokens = "SELECT count(DISTINCT token) FROM fans CROSS JOIN LATERAL (SELECT gen_random_uuid() AS token, fans.id) AS own"
    expect(sql(tokens), 50, "0A000", what="different tokens for 50 fans")
