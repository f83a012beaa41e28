"""S5: `ALTER DATABASE … OWNER TO`, which dumps have, is refused. It must ask for PostgreSQL's rights, and pass on the schema `public`.

This describes commit 088d0b04.
"""
from rig import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER ann", "CREATE USER bob", "CREATE USER eve CREATEDB", "CREATE DATABASE shop OWNER ann")
    shop = Session(it.url.rpartition("/")[0] + "/shop")

    def by(role, statement, session=admin):
        session.must(f"SET ROLE {role}")
        answer = session(statement)
        session.must("RESET ROLE")
        return answer

    cases = [("a stranger", by("eve", "ALTER DATABASE shop OWNER TO eve"), "42501")]
    for rights, wanted in ("ALTER ROLE ann CREATEDB", "42501"), ("ALTER ROLE ann NOCREATEDB; GRANT bob TO ann", "42501"), ("ALTER ROLE ann CREATEDB", -1):
        admin.must(rights)
        cases.append((f"the owner, after {rights}", by("ann", "ALTER DATABASE shop OWNER TO bob"), wanted))
    admin.must("REVOKE bob FROM ann")
    expect_all(*cases, ("the new owner's table", by("bob", "CREATE TABLE orders ()", shop), -1),
               ("the old owner's table", by("ann", "CREATE TABLE notes ()", shop), "42501"),
               ("the old owner's drop", by("ann", "DROP DATABASE shop"), "42501"))
