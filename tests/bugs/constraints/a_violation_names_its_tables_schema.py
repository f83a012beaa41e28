"""S5: the error for a broken constraint does not name the table's schema, so a handler that logs `SCHEMA_NAME` stores an empty string.

With a schema for each tenant, nothing then tells whose table it was. The driver's `diag.schema_name` is missing too.
Promises: D296 (`GET DIAGNOSTICS` works as in PostgreSQL) and D50.
Cause: `duplicate_key` and `test_row` (crates/sql/executor/src/write/apply.rs) give their errors only the table's own name.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 asks for the table's name, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

ITEM, WANTED = ("TABLE_NAME", "orders") if os.environ.get("CONTROL") else ("SCHEMA_NAME", "oslo")

with server() as s:
    session = Session(s.url)
    session.must("CREATE SCHEMA oslo", "CREATE TABLE oslo.orders (id int PRIMARY KEY CHECK (id > 0))", "INSERT INTO oslo.orders VALUES (1)",
                 f"""CREATE FUNCTION attempt(id int, OUT culprit text) LANGUAGE plpgsql AS $$ BEGIN
                         INSERT INTO oslo.orders VALUES (id);
                     EXCEPTION WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS culprit = {ITEM}; END $$""")
    expect_all(*((id, session(f"SELECT attempt({id})"), WANTED) for id in ("1", "0", "NULL")))
