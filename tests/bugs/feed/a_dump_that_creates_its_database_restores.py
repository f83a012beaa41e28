"""S5: Ledgerline does not restore its own `pg_dump --create`: it refuses the dump's `ALTER DATABASE … OWNER TO` with "DATABASE is not supported".

With `ON_ERROR_STOP` nothing is restored. Without it, the database belongs to whoever restored it. No page lists the statement as missing.

Promise: D97. Cause, a guess: `AlterOwnerStmt` in crates/sql/ddl has no case for a database.
Seen 3 of 3, with pg_dump 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER app", "CREATE DATABASE shop OWNER app")
    dump = subprocess.run([POSTGRES / "pg_dump", "--create", it.url.rsplit("/", 1)[0] + "/shop"], capture_output=True, text=True, check=True).stdout
    admin.must("DROP DATABASE shop")
    said = subprocess.run([POSTGRES / "psql", "-qX", it.url], input=dump, capture_output=True, text=True).stderr
    expect_all(("the restore's errors", [line for line in said.splitlines() if "ERROR" in line], []),
               ("the owner", admin("SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = 'shop'"), "app"))
