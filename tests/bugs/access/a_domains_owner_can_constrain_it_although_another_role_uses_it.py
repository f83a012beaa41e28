"""S5: A domain's owner gets 42501, "must be owner of table", for ADD CHECK or SET NOT NULL once any other role has a column of that domain.

Privileges on types cannot be revoked, and a temporary table is enough, so any role can block the owner's migration.

Promises: D50, D313.
Cause: `alter_domain` in crates/sql/ddl/src/user_type.rs does not mark the tables that it checks as `cascaded`.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the first ALTER, before the other role's table, succeeds.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER maker", "CREATE USER other", "GRANT CREATE ON SCHEMA public TO maker, other")
    maker = log_in(s.url, "maker")
    maker.must("CREATE DOMAIN price AS int", "ALTER DOMAIN price ADD CHECK (VALUE < 1000)")
    log_in(s.url, "other").must("CREATE TABLE offers (amount price)")
    expect_all(*[(change, maker(f"ALTER DOMAIN price {change}"), -1, "0A000") for change in ("ADD CHECK (VALUE > 0)", "SET NOT NULL")])
