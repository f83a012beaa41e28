"""S3: A role that may only read a table can delete all its rows, through a temporary view that it makes itself.

A DELETE through a view asks for the privilege on the view that it names, and for none on what lies below. The owner of a view
has every privilege on it, and everyone may make temporary views. So SELECT on one column, or `pg_read_all_data`, is enough. Nor
does a `security_invoker` view ask its user for DELETE on the table. INSERT and UPDATE are refused, as they should be.

Promise: D82, D184, D313.
Cause: `Binder::delete` in crates/sql/planner/src/bind/write.rs never calls `require_for_target(Privileges::DELETE, ..)`
(bind/guard.rs), which INSERT and UPDATE reach by way of their columns. `view_as_target` looks only at the outermost view.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the same DELETE on the table itself gets 42501.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER analyst", "CREATE USER auditor", "CREATE USER clerk", "GRANT pg_read_all_data TO auditor",
               "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
               "GRANT SELECT (id) ON wallets TO analyst",
               "CREATE VIEW mine WITH (security_invoker) AS SELECT id FROM wallets",
               "GRANT SELECT ON wallets TO clerk", "GRANT ALL ON mine TO clerk")

    def attempt(user, delete, *preparations):
        admin.must("DELETE FROM wallets", "INSERT INTO wallets VALUES (1, 10), (2, 20), (3, 30)")
        session = log_in(it.url, user)
        session.must(*preparations)
        return session(delete), admin("SELECT count(*) FROM wallets")

    own_view, refused = "CREATE TEMP VIEW v AS SELECT id FROM wallets", ("42501", 3)
    assert attempt("analyst", "DELETE FROM wallets") == refused
    expect_all(
        ("SELECT on one column, and a view of its own (answer, rows left)", attempt("analyst", "DELETE FROM v", own_view), refused),
        ("pg_read_all_data, and a view of its own", attempt("auditor", "DELETE FROM v WHERE id = 2", own_view), refused),
        ("a security_invoker view", attempt("clerk", "DELETE FROM mine WHERE id < 3"), refused),
    )
