"""S5: the audit log leaves out a grant of a role, and has an empty or cut statement for a function with an odd name of a parameter.

`ALTER ROLE staff NOLOGIN USER intern` makes `intern` a member, as in PostgreSQL, and is logged as `ALTER ROLE staff WITH NOLOGIN`.

Promise: D181 (the audit log has every change of schema, roles or rights that commits), D325.

Cause: `Context::audit_change` (crates/sql/context/src/audit.rs) trusts libpg_query's deparser to write all of a statement, and logs an empty
text if that fails. The deparser drops the members of an `ALTER ROLE` that has another option, and puts no quotes around a parameter's name.

Seen: 3 of 3. Control: CONTROL=1 makes the same changes in their usual spelling.
"""
# Expected to fail until its bug is fixed.
from rig import *

os.environ["LEDGERLINE_LOG"] = "warn,audit=info"
GRANT, FIRST, SECOND = ("GRANT staff TO intern", "a", "b") if os.environ.get("CONTROL") else ("ALTER ROLE staff NOLOGIN USER intern", "it's", "--")

with cluster(gateways=1) as c:
    one = Session(c.url)
    one.must("CREATE ROLE staff", "CREATE ROLE intern")

    def case(change, word):
        known = len(c.log.read_text())
        is_refused = one(change) == "0A000"
        return f"the log has {word} for {change}", is_refused or word in c.log.read_text()[known:], True

    cases = [case(GRANT, "intern"), case(f'CREATE FUNCTION refund("{FIRST}" int) RETURNS int RETURN 1', "refund"),
             case(f'CREATE FUNCTION pay("{SECOND}" int) RETURNS int SECURITY DEFINER RETURN 1', "SECURITY DEFINER")]
    print("intern is a member:", one("SELECT pg_has_role('intern', 'staff', 'USAGE')"))
    expect_all(*cases)
