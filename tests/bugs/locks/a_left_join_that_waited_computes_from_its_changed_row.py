"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited gives the changed row beside a null, where a `LEFT JOIN LATERAL (SELECT …)` with no `FROM` computes a value from that row.

Promises: D116, D240. The row fits neither order: the stock is the rival's, and the shortfall is that from before.
Cause: `second_test::of` takes such a select list for a partner, which the row did not have at first. PostgreSQL only computes it again.
Possible fix: no second test if the right input reads no table and no function.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. The first sale is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

JOINS = ["(SELECT s.least - s.units AS missing) m ON m.missing > 0", "(SELECT s.least - s.units AS missing WHERE s.units < s.least) m ON true"]


def after_a_wait(join, units, wanted):
    a.must(f"UPDATE stock SET units = {units}", "BEGIN", "UPDATE stock SET units = 2")
    answer = blocked(b, f"SELECT s.units, m.missing FROM stock s LEFT JOIN LATERAL {join} FOR UPDATE OF s", watcher)
    a.must("COMMIT")
    return f"from {units} units, {join}", answer.result(20), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE stock (id int PRIMARY KEY, units int, least int)", "INSERT INTO stock VALUES (1, 0, 5)")
    expect_all(*(after_a_wait(join, units, [(2, 3)]) for join in JOINS for units in (4, 10)))
