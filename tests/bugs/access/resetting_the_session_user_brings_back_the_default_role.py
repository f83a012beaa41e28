"""S2: RESET SESSION AUTHORIZATION leaves a session without the role that its login's default gave it, so a pooled connection then reads past its policies.

The login owns the table, and `ALTER ROLE … SET role` makes it act as a restricted role. A pool's reset script undoes that here, and not in PostgreSQL.
Promise: D313 and D323.
Cause: `set_identity` (crates/sql/context/src/context/rights.rs) sets `role` to none on a reset too, and not to its value at login.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for DISCARD ALL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    Session(s.url).must("CREATE ROLE shop LOGIN", "CREATE ROLE tenant", "GRANT tenant TO shop", "ALTER ROLE shop SET role = tenant",
                        "CREATE TABLE orders AS SELECT generate_series(1, 5) AS id", "GRANT SELECT ON orders TO tenant",
                        "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON orders USING (id = 1)", "ALTER TABLE orders OWNER TO shop")
    cases = []
    for reset in "DISCARD ALL", "SET SESSION AUTHORIZATION DEFAULT; RESET ALL", "RESET SESSION AUTHORIZATION":
        client = Session(s.url, user="shop")
        client.must(reset)
        cases.append((f"the role and its rows after {reset}", client.rows("SELECT current_user::text, count(*) FROM orders"), [("tenant", 1)]))
    expect_all(*cases)
