"""S5: `LOCK TABLE … IN ACCESS SHARE MODE` of a partitioned table or a view is granted, but does not hold up a change of its partitions or of the view's table.

Another session truncates the partition, or drops a partition of it, and the lock's holder then counts no rows. That is so at both levels.
Under PostgreSQL's READ COMMITTED, `ACCESS EXCLUSIVE` on the partitioned table and `ACCESS SHARE` on its partition are also granted together.
Promise: D230 ("holds up a change of the table in any database"), D92 ("`LOCK TABLE` works in every mode").
Cause: `Editor::lock` (crates/sql/ddl/src/lib.rs) locks the name of the one object that was named. Only the other modes' locks go through `catalog.family`.
Seen every time. 0.4.0 has it too. It holds with ON_POSTGRES=1.
"""
from rig import *

SCENE = """DROP TABLE IF EXISTS seats, orders CASCADE;
CREATE TABLE seats (event int) PARTITION BY LIST (event);
CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
INSERT INTO seats VALUES (1);
CREATE TABLE orders AS SELECT 1 AS id;
CREATE VIEW all_orders AS TABLE orders"""
CHANGES = [("orders", "TRUNCATE orders"), ("seats", "TRUNCATE seats_1"), ("seats", "DROP TABLE seats_1_all"), ("all_orders", "TRUNCATE orders")]

with server() as s:
    cases = []
    for level in ("the default", "READ COMMITTED"):
        if level == "READ COMMITTED" and not os.environ.get("ON_POSTGRES"):
            Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
        holder, other = Session(s.urls[0]), Session(s.urls[1])
        other.must("SET lock_timeout = '200ms'")
        for locked, change in CHANGES:
            holder.must(SCENE, "BEGIN", f"LOCK TABLE {locked} IN ACCESS SHARE MODE")
            cases.append((f"at {level}, {change} and the count of {locked}", (other(change), holder(f"SELECT count(*) FROM {locked}")), ("55P03", 1)))
            holder.must("ROLLBACK")
    for shared, exclusive in (("orders", "orders"), ("seats", "seats_1"), ("seats_1", "seats")):
        holder.must(SCENE, "BEGIN", f"LOCK TABLE {shared} IN ACCESS SHARE MODE")
        cases.append((f"ACCESS EXCLUSIVE on {exclusive} beside ACCESS SHARE on {shared}", other(f"BEGIN; LOCK TABLE {exclusive} NOWAIT"), "55P03"))
        holder.must("ROLLBACK")
        other.must("ROLLBACK")
    expect_all(*cases)
