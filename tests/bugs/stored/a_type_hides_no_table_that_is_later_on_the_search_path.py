"""S5: An enum or a domain hides a table of the same name in a later schema of the search path, so statements on that table fail.

PostgreSQL looks for a relation only among relations. `Catalog::find` (crates/sql/catalog/src/lib.rs) stops at the first object of
any kind that has the name. Fix: have its callers say which kind they want.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE SCHEMA shop", "CREATE TABLE shop.status (n int)", "CREATE TYPE status AS ENUM ('open')", "SET search_path = public, shop")
    expect_all(("a query", a("SELECT count(*) FROM status"), 0), ("a change", a("ALTER TABLE status ADD note text"), -1))
