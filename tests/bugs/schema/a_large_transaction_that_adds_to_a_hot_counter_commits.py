"""S5: A transaction with staged rows loses to any other delta of a counter to which it has added.

journal/large-transactions.md says that "a long import that also adds to a hot counter does not lose to the sale", and
docs/isolation.md that deltas pass one another while all else that was read is unchanged. But `Transaction::catch_up`
(crates/commit/transaction/src/state/staged.rs) asks with `validated = is_serializable`, which makes every delta exclusive, and
then gives up the reads, so the commit does the same. So a load of a few megabytes into a new table can never commit beside
a sale if it also counts itself in a shared row. Try with the reads validated first, as `Validation::ReadsIfUnchanged` does.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    a, b = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE totals (id int PRIMARY KEY, n bigint)", "INSERT INTO totals VALUES (1, 0)")

    def imports(table, rows):
        a.must("BEGIN", f"CREATE TABLE {table} (id int PRIMARY KEY, pad text)",
               f"INSERT INTO {table} SELECT g, repeat('x', 1000) FROM generate_series(1, {rows}) g",
               "UPDATE totals SET n = n + 1 WHERE id = 1")
        b.must("UPDATE totals SET n = n + 1 WHERE id = 1")
        return a("COMMIT")

    assert imports("small", 10) == -1, a.complaint
    expect(imports("large", 5000), -1, what="the commit of the same transaction with 5 MB")
