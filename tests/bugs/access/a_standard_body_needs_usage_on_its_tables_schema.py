"""S3: A role that may not use a schema reads and writes its tables, by way of a standard body or a policy of its own.

It needs the rights on those tables, which PUBLIC may have where the schema alone is meant to keep others out.

Promise: D82, D313.
Cause: such SQL is resolved with no role, and `require_on_columns` in crates/sql/planner/src/bind/column_rights.rs then asked for nothing.
Control: it holds with ON_POSTGRES=1.
"""
from _roles import *

with server() as it:
    Session(it.url).must("CREATE USER outsider", "GRANT CREATE ON SCHEMA public TO outsider", "CREATE SCHEMA closed",
                         "CREATE TABLE closed.cards AS SELECT 4711 AS pin", "GRANT ALL ON closed.cards TO PUBLIC",
                         "CREATE VIEW lent AS TABLE closed.cards", "GRANT ALL ON lent TO PUBLIC")
    outsider = log_in(it.url, "outsider")
    outsider.must("CREATE TABLE own (pin int)", "CREATE PROCEDURE allowed() BEGIN ATOMIC UPDATE lent SET pin = pin; END", "CALL allowed()")
    expect_all(*[(statement, outsider(statement), "42501") for statement in [
        "CREATE FUNCTION peek() RETURNS int RETURN (SELECT pin FROM closed.cards)",
        "CREATE PROCEDURE wipe() BEGIN ATOMIC DELETE FROM closed.cards; END",
        "CREATE POLICY peek ON own USING (pin IN (TABLE closed.cards))"]])
