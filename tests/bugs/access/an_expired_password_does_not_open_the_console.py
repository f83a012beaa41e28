"""S3: The superuser's password still opens the console after it has expired by `VALID UNTIL`, although SQL refuses it.

The console shows an operator the keys of contested rows.

Promise: D314, D334. docs/deploy.md: "the same password as in SQL. The console follows an `ALTER ROLE` within two seconds."
Cause: `read_verifier` in crates/operate/ledgerline/src/console_password.rs does not look at `valid_until`.
Seen 3 of 3. Control: with CONTROL=1 the password is removed instead, and the console refuses it.
"""
# Expected to fail until its bug is fixed.
from _console import *

with guarded_cluster() as (c, password):
    assert console_status(c, password) == 200
    retire = "PASSWORD NULL" if os.environ.get("CONTROL") else "VALID UNTIL '2020-01-01'"
    Session(c.url, password=password)(f"ALTER ROLE ledgerline {retire}")
    time.sleep(4)
    expect(console_status(c, password) == 200, opens_sql(c, password), what="whether the console takes the password, as against SQL")
