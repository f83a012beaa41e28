"""S3: An open transaction still reads a secret after its right has gone, if the mask asks `row_security_active`, `pg_auth_members` or a table that was made anew, or if a definer gets at a renamed column through another function.

Promises: D82, D185, and docs/sql/roles.md ("Whatever else takes a right away", "something that it names is renamed"). No fault. 0.4.0 has the bug too.
Cause: `at_present` (crates/sql/introspection/src/privileges.rs, 2b517a51) covers neither of the first two, and skips a dropped object.
`names_lost_in` (crates/sql/catalog/src/revocation.rs) counts a column only if one body names both it and its table.
Seen 3 of 3 on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, where the transaction begins after the change.
"""
import os

from rig import Session, expect_all, server

MASKS = {"by_bypass": "NOT row_security_active('guarded')", "by_table": "has_table_privilege('pass', 'select')",
         "by_member": "EXISTS (SELECT FROM pg_auth_members WHERE pg_get_userbyid(roleid) = 'support' AND pg_get_userbyid(member) = current_user)"}
CHANGES = {"TABLE by_bypass": "ALTER ROLE clerk NOBYPASSRLS", "TABLE by_table": "DROP TABLE pass; CREATE TABLE pass ()",
           "TABLE by_member": "REVOKE support FROM clerk",
           "TABLE by_definer": "ALTER TABLE cards RENAME number TO raw; ALTER TABLE cards RENAME masked TO number"}

with server() as s:
    admin, cases = Session(s.url), []
    admin.must("CREATE USER clerk BYPASSRLS", "CREATE ROLE support", "GRANT support TO clerk",
               "CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked", "CREATE TABLE pass ()",
               "CREATE TABLE guarded ()", "ALTER TABLE guarded ENABLE ROW LEVEL SECURITY",
               *[f"CREATE VIEW {name} AS SELECT CASE WHEN {it} THEN number ELSE masked END FROM cards" for name, it in MASKS.items()],
               f"GRANT SELECT ON pass, {', '.join(MASKS)} TO clerk",
               "CREATE FUNCTION all_cards() RETURNS SETOF cards LANGUAGE sql AS 'TABLE cards'",
               "CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM all_cards()'",
               "CREATE VIEW by_definer AS SELECT peek()", "GRANT SELECT ON by_definer TO clerk")
    for query, change in CHANGES.items():
        clerk = Session(s.url, user="clerk")
        assert clerk(query) == "secret"
        if not os.environ.get("CONTROL"):
            clerk.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must(change)
        cases.append((f"{query} after {change}", clerk(query), "xxxx", "40001", "42501"))
        clerk.must("ROLLBACK")
    expect_all(*cases)
