"""S3: `EXPLAIN ANALYZE` tells how many hidden rows pass a role's own comparison, if the policy has a subquery or a volatile function.

So `WHERE fee > 5000` counts other tenants' rows, and bisection gives their values. PostgreSQL shows such counts too, but the documents
promise otherwise. The usual policy, `EXISTS (SELECT FROM members …)`, shows them as the loops of its subquery.

Promise: D321. docs/sql/row-security.md: "`EXPLAIN ANALYZE` does not count hidden rows."
Cause: `Printer::plan` in crates/sql/executor/src/explain.rs withholds only a scan's own two counts. It shows a policy's subplans, and
the rows of a scan whose policy has been lifted above it (`lift_volatile_conditions` in crates/sql/planner/src/optimize/row_by_row.rs,
`optimize_partitions` in optimize/partition.rs).
Seen 3 of 3. Control: with CONTROL=1 each policy is a plain comparison.
"""
# Expected to fail until its bug is fixed.
from _roles import *

HIDDEN = 37

with cluster(gateways=1) as c:
    admin = Session(c.url)
    admin.must("CREATE USER portal", "CREATE TABLE members (promoter int PRIMARY KEY, login name)", "INSERT INTO members VALUES (0, 'portal')",
               "CREATE FUNCTION is_own(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN $1 = 0; END'",
               "CREATE TABLE events (id int PRIMARY KEY, owner int, fee int)",
               "CREATE TABLE sales (id int, owner int, fee int) PARTITION BY RANGE (id)",
               "CREATE TABLE old_sales (fee int, owner int, id int)", "ALTER TABLE sales ATTACH PARTITION old_sales DEFAULT",
               "GRANT SELECT, UPDATE ON events, sales, members TO portal")
    for table in "events", "sales":
        admin.must(f"INSERT INTO {table} SELECT g, g, 5001 + {HIDDEN} - g FROM generate_series(1, 100) g",
                   f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY", f"CREATE POLICY own ON {table} USING (owner = 0)")
    portal = log_in(c.url, "portal")

    def lines_that_count(table, policy, statement):
        if not os.environ.get("CONTROL"):
            admin.must(f"ALTER POLICY own ON {table} USING ({policy})")
        assert portal(f"SELECT count(*) FROM {table}") == 0
        plan = portal.connection.execute(f"EXPLAIN ANALYZE {statement} WHERE fee > 5000")
        return [line.strip() for line, in plan if re.search(rf"(rows|loops)={HIDDEN}\b", line)]

    is_member = "EXISTS (SELECT FROM members WHERE promoter = owner AND login = current_user)"
    expect_all(("a subquery", lines_that_count("events", is_member, "SELECT id FROM events"), []),
               ("a volatile function", lines_that_count("events", "is_own(owner)", "UPDATE events SET fee = 0"), []),
               ("a partition with its columns in another order", lines_that_count("sales", is_member, "SELECT id FROM sales"), []))
