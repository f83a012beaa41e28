"""S5: a role cannot log in by libpq with the password that it was just given, if that has one of some rare characters, such as 🈚 or ᵃ.

Promise: D80, D50 (`CREATE ROLE … PASSWORD` as in PostgreSQL).

Cause: `Verifier::derive` (crates/sql/catalog/src/password.rs) uses the crate `stringprep`, which looks for forbidden and unassigned characters
after normalizing. libpq seems to look before, and then uses the password as it is. That order is a guess from the behaviour.

Seen: 3 of 3. Control: CONTROL=1 has libpq itself hash the same passwords, as psql's \\password does.
"""
# Expected to fail until its bug is fixed.
from rig import *

with scratch() as folder:
    ledgerline("certificates", "--out", folder / "keys").check_returncode()
    with cluster(gateways=1, credentials=folder / "keys") as c:
        admin = Session(c.url, password=(folder / "keys/password").read_text().strip())
        admin.must("CREATE USER fan")

        def case(password):
            given = admin.connection.pgconn.encrypt_password(password.encode(), b"fan", b"scram-sha-256").decode() if os.environ.get("CONTROL") else password
            admin.must(f"ALTER ROLE fan PASSWORD '{given}'")
            try:
                return ascii(password), Session(c.url, user="fan", password=password)("SELECT 1"), 1
            except psycopg.OperationalError:
                return ascii(password), "no login", 1

        expect_all(*map(case, ["pässwörd", "\U0001f21afree", "x\u1d43y", "x\u0340y"]))
