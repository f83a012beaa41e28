"""S3: a policy with a cast to `pg_catalog.bpchar` compares only first letters, so `anna` reads the rows of `arno`.

Promise: D172 (a role reads just the rows that its policies allow).

Cause: a policy is stored as libpg_query's deparser writes it (`expression_text`, crates/sql/parser/src/lib.rs). That writes the type as `char`.

Seen: 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server(gateways=1) as s:
    one = Session(s.url)
    one.must("CREATE USER anna", "CREATE TABLE wallets (holder text)", "INSERT INTO wallets VALUES ('anna'), ('arno')",
             "GRANT SELECT ON wallets TO anna", "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY")
    if one("CREATE POLICY own ON wallets USING (holder::pg_catalog.bpchar = current_user::pg_catalog.bpchar)") != "0A000":
        expect(log_in(s.url, "anna").rows("TABLE wallets"), [("anna",)])
