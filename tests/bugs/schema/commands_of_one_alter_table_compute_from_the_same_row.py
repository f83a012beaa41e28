"""S1: In an ALTER TABLE with several commands, a later USING or DEFAULT stores values from the table as an earlier command left it.

PostgreSQL rewrites the table once, and computes all new values row by row from the old row. ddl/alter.rs `alter_table` rewrites it
once for each command. `check_retypings_are_apart` refuses a USING that names a retyped column, but not one that takes the whole row,
so a column that is meant to keep the old values gets the new ones, and the old are gone. For the same reason a default that follows
another's nextval gets the last row's number in every row.
Fix: gather all commands into one rewrite, or refuse these two as well. A refusal passes.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    ask, cases = Session(s.url), []
    ask.must("CREATE TABLE prices (id int PRIMARY KEY, price numeric, original text)", "INSERT INTO prices VALUES (1, 9.99)")
    if ask("ALTER TABLE prices ALTER price TYPE numeric USING round(price), ALTER original TYPE text USING to_jsonb(prices) ->> 'price'") != "0A000":
        cases.append(("the original price", ask("SELECT original FROM prices"), "9.99"))

    ask.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3)", "CREATE SEQUENCE numbers")
    if ask("ALTER TABLE orders ADD number int DEFAULT nextval('numbers'), ADD label text DEFAULT 'no. ' || currval('numbers')") != "0A000":
        cases.append(("orders whose label has their number", ask("SELECT count(*) FROM orders WHERE label = 'no. ' || number"), 3))
    expect_all(*cases)
