"""S5: `GRANT ALL ON SEQUENCE` with a table's name gives every right on that table, where PostgreSQL fails with 42809.

Only the table's owner can make that slip, so nobody can take the right for themselves.

Promises: D50, D313.
Cause: `grant_targets` in crates/sql/ddl/src/access.rs does not look at the kind of what it finds.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER clerk", "CREATE TABLE orders (id serial PRIMARY KEY)", "INSERT INTO orders DEFAULT VALUES")
    expect_all(("the GRANT", admin("GRANT ALL ON SEQUENCE orders TO clerk"), "42809", "0A000"),
               ("the clerk's DELETE", log_in(s.url, "clerk")("DELETE FROM orders"), "42501"))
