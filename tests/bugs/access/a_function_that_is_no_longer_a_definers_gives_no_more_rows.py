"""S3: An open transaction goes on reading a closed table through a function that is no longer SECURITY DEFINER, or a view that was dropped.

Promise: D82, and docs/sql/roles.md: "A statement needs its rights both at its transaction's snapshot and now."
Cause: `Catalog::may_hide_rows_in` in crates/sql/catalog/src/object/policy.rs counts neither as the loss of a right.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER partner", "CREATE TABLE cards (number text)", "INSERT INTO cards VALUES ('hidden')",
               "CREATE FUNCTION card() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT number FROM public.cards'",
               "CREATE VIEW numbers AS TABLE cards", "GRANT SELECT ON numbers TO partner")

    def attempt(change, query):
        partner = log_in(it.url, "partner")
        partner.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must(change)
        is_shown = partner(query) == "hidden"
        partner("ROLLBACK")
        return f"whether the row is shown after {change}", is_shown, False

    expect_all(attempt("ALTER FUNCTION card SECURITY INVOKER", "SELECT card()"), attempt("DROP VIEW numbers", "TABLE numbers"))
