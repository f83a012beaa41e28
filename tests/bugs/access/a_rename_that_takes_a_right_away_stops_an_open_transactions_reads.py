"""S3: An open transaction goes on reading rows that a rename has closed to it: a policy's function or a definer's view was swapped, or the table was moved to a closed schema.

A new transaction is shown no row in any of these cases. 0.4.0 has the bug too.
Promises: D82, D175. docs/sql/roles.md: "Whatever else takes a right away counts as a REVOKE."
Cause: `differs` (crates/sql/catalog/src/revocation.rs) compares neither names nor schemas, although a body in quotes goes by names.
Seen 3 of 3 on ab955256. Control: it holds with ON_POSTGRES=1.
"""
from _roles import log_in
from rig import Session, expect_all, server

LOSSES = [("ALTER FUNCTION is_open RENAME TO was_open; CREATE FUNCTION is_open() RETURNS bool RETURN false", "TABLE guarded"),
          ("ALTER VIEW below RENAME TO old_below; CREATE VIEW below AS TABLE cards LIMIT 0", "SELECT card()"),
          ("ALTER TABLE moved SET SCHEMA closed", "TABLE moved"), ("ALTER VIEW shown SET SCHEMA closed", "TABLE shown")]

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER partner", "CREATE SCHEMA closed", "CREATE TABLE cards AS SELECT 'hidden' AS number",
               "CREATE TABLE guarded AS TABLE cards", "CREATE TABLE moved AS TABLE cards",
               "CREATE VIEW below AS TABLE cards", "CREATE VIEW shown AS TABLE cards",
               "CREATE FUNCTION is_open() RETURNS bool RETURN true",
               "CREATE FUNCTION may_read() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN is_open(); END'",
               "CREATE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM public.below'",
               "ALTER TABLE guarded ENABLE ROW LEVEL SECURITY", "CREATE POLICY open ON guarded USING (may_read())",
               "GRANT SELECT ON guarded, moved, shown TO partner")
    partner = log_in(it.url, "partner")

    def is_shown(change, query):
        assert partner(query) == "hidden", query
        partner.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must(change)
        answer = partner(query)
        partner.must("ROLLBACK")
        assert partner(query) != "hidden", query
        return answer == "hidden"

    expect_all(*((f"{query} after {change}", is_shown(change, query), False) for change, query in LOSSES))
