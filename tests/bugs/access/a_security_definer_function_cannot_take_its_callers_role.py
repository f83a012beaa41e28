"""S3: a SECURITY DEFINER function can leave its owner's role for that of whoever called it, so it confines nothing.

PostgreSQL refuses to change `role` and `session_authorization` within such a function, which is what makes it safe for
an administrator to call one, or to write a table whose trigger has one. `Context::set_identity`
(crates/sql/executor/src/context/rights.rs) does not know that it is within one, and goes by the session's user.

Fix: have `Imposed` (crates/sql/executor/src/execute/routine/settings.rs) mark the settings, and refuse there with 42501.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

ESCAPES = ["RESET ROLE", "SET LOCAL ROLE NONE", "SET SESSION AUTHORIZATION DEFAULT", "PERFORM set_config('role', 'none', true)"]

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE TABLE secret (v text)", "INSERT INTO secret VALUES ('classified')", "CREATE USER eve", "CREATE SCHEMA eve AUTHORIZATION eve")
    eve, cases = log_in(s.url, "eve"), []
    for escape in ESCAPES:
        eve.must(f"""CREATE OR REPLACE FUNCTION eve.report() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
                     $$ BEGIN {escape}; RETURN (SELECT v FROM public.secret); END $$""")
        cases.append((f"eve's function, after {escape}", admin("SELECT eve.report()"), "42501", "0A000"))
    expect_all(*cases)
