"""S2: a domain's check is skipped in %TYPE and %ROWTYPE variables, and in a table's row that is read from text or JSON. Tables made from queries get or lose a domain wrongly.

docs/sql.md and journal/what-a-value-forgets.md admit these. Code that validates its input by such an assignment accepts anything.
A value has only its base type: crates/sql/executor/src/execute/routine/activation.rs, `assign` and `convert`, and the binder's casts to row types, USING and windows.
Fix: check the domain there, or refuse with 0A000, as is done for a variable that names the domain itself.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN positive AS int CHECK (value > 0)", "CREATE TABLE orders (total positive); INSERT INTO orders VALUES (1)",
           "CREATE TABLE plain (total int); INSERT INTO plain VALUES (1)")
    refused = ("23514", "0A000")
    expect_all(
        ("%TYPE", a("DO 'DECLARE v orders.total%TYPE; BEGIN v := -1; END'"), *refused),
        ("%ROWTYPE", a("DO 'DECLARE v orders%ROWTYPE; BEGIN v.total := -1; END'"), *refused),
        ("a row from text", a("SELECT ('(-1)'::orders).total"), *refused),
        ("a row from JSON", a("""SELECT total FROM jsonb_populate_record(NULL::orders, '{"total": -1}')"""), *refused),
        ("rows from JSON", a("""SELECT total FROM json_populate_recordset(NULL::orders, '[{"total": -1}]')"""), *refused),
        ("a table made from a window function", a("CREATE TABLE w AS SELECT first_value(total) OVER () FROM orders; INSERT INTO w VALUES (-1)"), *refused),
        ("a table made from USING", a("CREATE TABLE u AS SELECT total FROM orders JOIN plain USING (total); INSERT INTO u VALUES (-1)"), 1, "0A000"),
    )
