"""S5: with one publication via the root and another that is not, a TRUNCATE also names the partitions, and a subscriber that has only the root stops for good.

The rows are all sent under the root's name, as in PostgreSQL. The TRUNCATE alone is not, so the subscriber fails at it again and again.

Promises: D75, D180.
Cause: `PgOutput::wants` in crates/sql/publisher/src/output/pgoutput.rs asks each publication by itself whether it names the table,
while `PgOutput::row` takes the highest root of them all.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which both publications are via the root.
"""
# Expected to fail until its bug is fixed.
from _subscriber import *

with server() as source, postgres() as target:
    shop, copy = Session(source.url), Session(target.url)
    shop.must("CREATE TABLE holds (id int PRIMARY KEY) PARTITION BY RANGE (id)",
              "CREATE PUBLICATION whole FOR TABLE holds WITH (publish_via_partition_root)",
              f"CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root = {bool(os.environ.get('CONTROL'))})")
    copy.must("CREATE TABLE holds (id int PRIMARY KEY)",
              f"CREATE SUBSCRIPTION shop CONNECTION '{source.url}' PUBLICATION whole, everything WITH (copy_data = false)")
    shop.must("CREATE TABLE holds_low PARTITION OF holds FOR VALUES FROM (0) TO (100)", "INSERT INTO holds VALUES (1)")
    assert eventually(lambda: copy.rows("TABLE holds"), [(1,)]) == [(1,)], "the first row did not arrive"
    shop.must("TRUNCATE holds", "INSERT INTO holds VALUES (2)")
    expect(eventually(lambda: copy.rows("TABLE holds"), [(2,)], 8), [(2,)], what="the subscriber's holds")
