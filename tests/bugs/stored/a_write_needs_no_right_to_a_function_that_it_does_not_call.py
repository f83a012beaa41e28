"""S5: A write is refused with 42501 for want of the right to a function that it would never call.

A role without EXECUTE on the function behind a default cannot insert a row that gives that column a value. Nor can it update a column
that a generated column does not read, if it lacks the right to that column's function. PostgreSQL allows both, and nothing is changed
by the refusal. A statement that stores rows seems to ask for the functions of expressions that it does not evaluate.
Fix: ask only for the defaults that the statement uses, and the generated columns that it computes. Seen after the fix in
journal/bugs/rights-of-whoever-used-a-table-first.md. It shows every time.
"""
from rig import *

with server() as s:
    ask = Session(s.url)
    ask.must("CREATE ROLE clerk",
             "CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'",
             "REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC",
             "CREATE TABLE orders (id int, fee int DEFAULT fee(1))",
             "CREATE TABLE seats (price int, note text, fee int GENERATED ALWAYS AS (fee(price)) STORED)",
             "INSERT INTO seats VALUES (1)", "GRANT ALL ON orders, seats TO clerk", "SET ROLE clerk")
    expect_all(("an insert that gives the value", ask("INSERT INTO orders VALUES (1, 5)"), 1),
               ("an update of another column", ask("UPDATE seats SET note = 'aisle'"), 1),
               ("an insert that uses the default", ask("INSERT INTO orders VALUES (2)"), "42501"),
               ("an update of the source", ask("UPDATE seats SET price = 2"), "42501"))
