"""S3: An owner who has granted herself rights on columns still reads and writes them after the table is taken from her.

In PostgreSQL her entries go to the new owner. Her grants on the whole table are removed here too, but not those on columns.

Promise: D82, D313.
Cause: `Editor::give` in crates/sql/ddl/src/access.rs clears the former owner's `grants`, and not her `column_grants`.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER contractor", "CREATE USER shop", "GRANT CREATE ON SCHEMA public TO contractor")
    contractor = log_in(it.url, "contractor")
    contractor.must("CREATE TABLE wallets (cents int)", "CREATE TABLE fees (cents int)", "GRANT ALL (cents) ON wallets, fees TO contractor")
    admin.must("ALTER TABLE wallets OWNER TO shop", "REASSIGN OWNED BY contractor TO shop",
               "INSERT INTO wallets VALUES (100)", "INSERT INTO fees VALUES (5)")
    expect_all(("a read after OWNER TO", contractor("SELECT cents FROM wallets"), "42501"),
               ("a write after OWNER TO", contractor("UPDATE wallets SET cents = 0"), "42501"),
               ("a read after REASSIGN OWNED", contractor("SELECT cents FROM fees"), "42501"))
