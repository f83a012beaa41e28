"""S3: A role that is put in a group which a restrictive policy shuts out goes on reading and writing in its open transaction, and commits.

`GRANT suspended TO seller` takes rows away, but is not counted as the loss of a right. PostgreSQL hides the rows from the next statement.

Promise: D172, and docs/sql/roles.md: "A statement needs its rights both at its transaction's snapshot and now." (That page also says that
a GRANT counts from the next transaction, but as a consequence of this rule.)
Cause: `Role::loses_rights_in` (crates/sql/catalog/src/object/role.rs) sees only lost memberships, and `may_hide_rows_in`
(object/policy.rs) only changed tables. So no reduction is noted, and `Binder::policies` never compares the two catalogs.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER seller", "CREATE ROLE suspended", "CREATE TABLE listings (id int PRIMARY KEY)",
               "INSERT INTO listings VALUES (1), (2)", "GRANT ALL ON listings TO seller",
               "ALTER TABLE listings ENABLE ROW LEVEL SECURITY", "CREATE POLICY everyone ON listings USING (true)",
               "CREATE POLICY shut_out ON listings AS RESTRICTIVE TO suspended USING (false)")
    seller = log_in(it.url, "seller")
    seller.must("BEGIN", "SELECT count(*) FROM listings")
    admin.must("GRANT suspended TO seller", "INSERT INTO listings VALUES (3)")
    seen = seller("SELECT count(*) FROM listings")
    seller("DELETE FROM listings WHERE id < 3")
    seller("COMMIT")
    expect_all(("the rows that it sees after its suspension", seen, 0, "40001", "42501"),
               ("the rows that are left", admin("SELECT count(*) FROM listings"), 3))
