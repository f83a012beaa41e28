"""S3: the audit log has the secret of `ALTER DATABASE … SET app.jwt_secret = '…'` in clear, and so for a role's or a function's setting.

Promise: D326 (logged changes have no strings), D181 (the audit log has no password).

Cause: `Context::audit_change` (crates/sql/context/src/audit.rs) has libpg_query write the statement anew, and only then takes out its strings.
But the deparser writes the string of a `SET` as a name, which is kept. It also puts no quotes around a parameter's name, so an apostrophe there
turns the strings inside out, or leaves the line with no statement at all.

Seen: 3 of 3. Control: CONTROL=1 puts the same secrets in a password and in comments, and none is logged.
"""
# Expected to fail until its bug is fixed.
from rig import *

os.environ["LEDGERLINE_LOG"] = "warn,audit=info"
CHANGES = ["ALTER DATABASE ledgerline SET app.jwt_secret = '{}'",
           "ALTER ROLE clerk SET app.mail_password = '{}'",
           "CREATE FUNCTION sign() RETURNS int LANGUAGE sql SET app.signing_key = '{}' AS 'SELECT 1'",
           """CREATE FUNCTION pay("payer's id" int, token text = '{}', "payee's id" int = 1) RETURNS int LANGUAGE sql AS 'SELECT 1'"""]
if os.environ.get("CONTROL"):
    CHANGES = ["ALTER ROLE clerk PASSWORD '{}'", "COMMENT ON SCHEMA public IS '{}'"]

with cluster(gateways=1) as c:
    secrets = {change: f"Tr0ub4dor&{number} horse" for number, change in enumerate(CHANGES)}
    Session(c.url).must("CREATE ROLE clerk", *[change.format(secret) for change, secret in secrets.items()])
    log = c.log.read_text()
    assert log.count("committing a change") > len(CHANGES), log
    expect_all(*[(f"the log has the string of {change}", secret in log, False) for change, secret in secrets.items()])
