"""S3: In a cluster without credentials, a mistyped or dropped role logs in as a superuser, and passes every policy.

Such a name also made the superuser the owner in `OWNER TO`.

Promise: D82.
Cause: `enter_database` in crates/sql/session/src/session/login.rs took any unknown name for the first superuser.
Control: it holds with ON_POSTGRES=1.
"""
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER shop", "CREATE USER former", "DROP USER former", "CREATE TABLE orders ()")

    def is_refused(name):
        try:
            return log_in(it.url, name)("SELECT false")
        except psycopg.OperationalError as error:
            return f'role "{name}" does not exist' in str(error)

    expect_all(*[(f"whether {name} is refused", is_refused(name), name != "shop") for name in ("shop", "Shop", "former", "public")],
               ("such a name as an owner", admin("ALTER TABLE orders OWNER TO former"), "42704"))
