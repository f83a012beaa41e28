"""S3: after a REVOKE has returned, an open transaction still reads and deletes the rows that a policy gives by `pg_has_role`, and its deletes commit.

A view that masks a column by `pg_has_role` or `has_column_privilege` goes on showing it too. There is no fault, and one gateway is enough.
0.4.0 has it too.
Promises: D82, D172, D184, D185.
Cause: `introspection/src/privileges.rs` answers `pg_has_role` and `has_…_privilege` from the transaction's catalog alone,
while a statement "needs its rights both at its transaction's snapshot and now".
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, where the transaction begins after the REVOKE.
"""
import os

from rig import Session, expect_all, server

REFUSED = "40001", "42501"

with server() as s:
    admin = Session(s.url)
    admin.must(
        "CREATE ROLE support", "CREATE USER clerk",
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)",
        "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "CREATE POLICY staff ON orders USING (pg_has_role('support', 'member'))",
        "CREATE TABLE fans (email text)", "INSERT INTO fans VALUES ('ann@example.com')",
        "CREATE VIEW by_role AS SELECT CASE WHEN pg_has_role('support', 'member') THEN email ELSE '***' END FROM fans",
        "CREATE VIEW by_column AS SELECT CASE WHEN has_column_privilege('fans', 'email', 'select') THEN email ELSE '***' END FROM fans",
        "GRANT SELECT, DELETE ON orders, by_role, by_column TO clerk")

    def after(revoke, statement):
        admin.must("GRANT support TO clerk", "GRANT SELECT (email) ON fans TO clerk")
        clerk = Session(s.url, user="clerk")
        if not os.environ.get("CONTROL"):
            clerk.must("BEGIN", "SELECT count(*) FROM orders")
        admin.must(revoke)
        answer = clerk(statement)
        clerk("COMMIT")
        return answer

    leave = "REVOKE support FROM clerk"
    cases = [("the rows under the policy", after(leave, "SELECT count(*) FROM orders"), 0, *REFUSED),
             ("the mask by a role", after(leave, "TABLE by_role"), "***", *REFUSED),
             ("the mask by a column's right", after("REVOKE SELECT (email) ON fans FROM clerk", "TABLE by_column"), "***", *REFUSED)]
    after(leave, "DELETE FROM orders")
    expect_all(*cases, ("the orders that are left", admin("SELECT count(*) FROM orders"), 2))
