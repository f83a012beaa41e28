"""S3: An ordinary role's view of `pg_authid` gives it every password's verifier, if a superuser's definer reads that view.

The definer has a safe search path, and the view calls no function. PostgreSQL asks for the right of the view's owner. It is a small
hole, since there a view could call a function of its owner's instead. `has_table_privilege` also says that any role may read the table.
0.4.0 does not have the bug, since it has no `pg_authid`.
Promise: D82.
Cause: `pg_authid` (crates/sql/introspection/src/roles.rs) asks only who the current role is when rows are made. The binder takes the table for public.
Seen 3 of 3 on ab955256. Control: it holds with ON_POSTGRES=1.
"""
from _roles import log_in
from rig import Session, expect_all, server

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER boss PASSWORD 'sesame'", "CREATE USER analyst", "CREATE SCHEMA reports AUTHORIZATION analyst")
    analyst = log_in(it.url, "analyst")
    analyst.must("CREATE VIEW reports.headline AS SELECT 'sold out'::text COLLATE \"C\" AS line")
    admin.must("""CREATE FUNCTION headline() RETURNS text SECURITY DEFINER SET search_path = pg_catalog, pg_temp
                  LANGUAGE sql AS 'SELECT line FROM reports.headline'""")
    assert analyst("SELECT headline()") == "sold out"
    analyst("CREATE OR REPLACE VIEW reports.headline AS SELECT rolpassword COLLATE \"C\" AS line FROM pg_authid WHERE rolname = 'boss'")
    expect_all(("whether the role gets the verifier", analyst("SELECT headline()").startswith("SCRAM"), False),
               ("whether it is said to have the right", analyst("SELECT has_table_privilege('pg_authid', 'SELECT')") is True, False))
