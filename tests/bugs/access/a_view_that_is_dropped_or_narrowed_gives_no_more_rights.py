"""S3: A role whose only way to a table is a view goes on reading and writing through it after the view is dropped or narrowed, and commits.

Its transaction need only be open, and need not have used the view. PostgreSQL applies each change to the next statement.

Promise: D82, and docs/sql/roles.md: "A statement needs its rights both at its transaction's snapshot and now."
Cause: `Catalog::may_hide_rows_in` (crates/sql/catalog/src/object/policy.rs) compares only a view's options, and neither its query
nor its existence. A role keeps its grants on a dropped object, so `Role::loses_rights_in` (object/role.rs) sees no loss.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the case with a REVOKE holds here.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER partner")

    def attempt(change, statement):
        admin.must("DROP TABLE IF EXISTS fees CASCADE", "CREATE TABLE fees (id int PRIMARY KEY, cents int)",
                   "INSERT INTO fees VALUES (1, 100), (2, 200)", "CREATE VIEW api AS SELECT * FROM fees", "GRANT ALL ON api TO partner")
        partner = log_in(it.url, "partner")
        partner.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must(change)
        partner(statement)
        partner("COMMIT")
        return f"the fee after {change}", admin("SELECT cents FROM fees WHERE id = 2"), 200

    write = "UPDATE api SET cents = 0 WHERE id = 2"
    expect_all(attempt("REVOKE ALL ON api FROM partner", write),
               attempt("DROP VIEW api", write),
               attempt("CREATE OR REPLACE VIEW api AS SELECT * FROM fees WHERE id = 1", write))
