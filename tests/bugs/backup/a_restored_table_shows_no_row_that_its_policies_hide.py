"""S3: After `restore --table` of a table with row security, a member of `pg_read_all_data` reads in the copy all rows that the policies hide from it.

The copy is made without grants, so that nobody gains a right by it. But it also lacks row security, and the two built-in roles need no
grant. A member of `pg_write_all_data` can likewise change the copy's hidden rows before the operator puts them back.

Promises: D172, D184, D73.
Cause: `definition` in crates/operate/extract/src/restore.rs does not enable row security on the copy, which without policies would allow nothing.
Seen 3 of 3. Control: with CONTROL=1 the two roles have plain grants instead, and get 42501 for the copy.
"""
# Expected to fail until its bug is fixed.
from _roles import *

RIGHTS = "GRANT pg_read_all_data TO analyst", "GRANT pg_write_all_data TO loader"
if os.environ.get("CONTROL"):
    RIGHTS = "GRANT SELECT ON pay TO analyst", "GRANT UPDATE ON pay TO loader"

with cluster(gateways=1) as c, scratch() as folder:
    admin = Session(c.url)
    admin.must("CREATE USER analyst", "CREATE USER loader", "CREATE TABLE pay (who text PRIMARY KEY, amount int)", *RIGHTS,
               "INSERT INTO pay VALUES ('analyst', 1), ('director', 9)",
               "ALTER TABLE pay ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON pay USING (who = current_user)")
    c.do("backup", "--to", folder / "backup").check_returncode()
    c.do("restore", "--from", folder / "backup", "--table", "pay").check_returncode()
    analyst, loader = log_in(c.url, "analyst"), log_in(c.url, "loader")
    assert (analyst("SELECT amount FROM pay WHERE who = 'director'"), loader("UPDATE pay SET amount = 0")) == (None, 0)
    expect_all(("the hidden amount in the copy", analyst("SELECT amount FROM pay_restored WHERE who = 'director'"), None, "42501"),
               ("the hidden rows that are changed in the copy", loader("UPDATE pay_restored SET amount = 0"), 0, "42501"))
