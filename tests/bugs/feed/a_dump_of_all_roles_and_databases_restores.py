"""S5: `pg_dumpall` fails, even with `--roles-only --no-role-passwords`, so the roles that a dump names cannot be dumped.

This describes commit 088d0b04, which had no `pg_authid`. Only a superuser may read that.
"""
from rig import *

ROLES = """SELECT rolname, rolcanlogin, rolcreatedb, rolinherit, rolconnlimit, rolpassword, rolvaliduntil, pg_has_role(oid, 'staff', 'MEMBER')
           FROM pg_authid WHERE rolname IN ('app', 'staff') ORDER BY 1"""

with server() as source, server() as ours, postgres() as theirs:
    admin = Session(source.url)
    admin.must("CREATE USER app PASSWORD 'secret' CONNECTION LIMIT 3 VALID UNTIL '2040-01-01'", "CREATE ROLE staff NOINHERIT CREATEDB",
               "GRANT staff TO app WITH ADMIN OPTION", "ALTER ROLE app SET search_path = shop, public", "CREATE DATABASE shop OWNER app")
    Session(source.url.rpartition("/")[0] + "/shop").must("CREATE TABLE orders AS SELECT 7 AS id", "GRANT SELECT ON orders TO staff")
    dump = subprocess.run([POSTGRES / "pg_dumpall", "-d", source.url], capture_output=True, text=True)
    expect(dump.stderr, "", what="the dump's errors")
    for target in ours, theirs:
        said = subprocess.run([POSTGRES / "psql", "-qX", target.url], input=dump.stdout, capture_output=True, text=True).stderr
        expect([line for line in said.splitlines() if "already exists" not in line], [], what="the restore's errors")
        expect_all(("the roles", Session(target.url).rows(ROLES), admin.rows(ROLES)),
                   ("the order", Session(target.url.rpartition("/")[0] + "/shop")("TABLE orders"), 7))
    assert admin("SELECT rolpassword FROM pg_authid WHERE rolname = 'app'").startswith("SCRAM-SHA-256$")
    admin.must("SET ROLE app")
    expect(admin("SELECT rolpassword FROM pg_authid"), "42501", what="another role's look at the verifiers")
