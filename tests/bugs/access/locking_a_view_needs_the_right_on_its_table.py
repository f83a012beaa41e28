"""S3: `LOCK` of a view asks for no right on the tables below it.

Promise: D313.
Cause: `Editor::lock` in crates/sql/ddl/src/lib.rs looked only at the relation that is named.
Control: it holds with ON_POSTGRES=1.
"""
from _roles import *

with server() as it:
    Session(it.url).must("CREATE USER clerk", "CREATE ROLE stranger", "CREATE TABLE cards ()", "CREATE VIEW lent AS TABLE cards",
                         "CREATE VIEW invoked WITH (security_invoker) AS TABLE cards", "CREATE VIEW strange AS TABLE cards",
                         "CREATE VIEW above AS TABLE strange", "ALTER VIEW strange OWNER TO stranger",
                         "GRANT SELECT ON lent, invoked, strange, above TO clerk")
    expect_all(*[(view, log_in(it.url, "clerk")(f"BEGIN; LOCK {view} IN ACCESS SHARE MODE; COMMIT"), -1 if view == "lent" else "42501")
                 for view in ("lent", "invoked", "strange", "above")])
