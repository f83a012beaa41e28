"""S5: a role that may create publications holds up or fails changes in any schema, by giving an empty publication that schema's name.

Seen on 4f9b8974. The names of a database's publications, schemas and extensions had the same keys.
"""
from rig import *
from _roles import *

MIGRATIONS = {"private": "CREATE TABLE private.t (id int)", "later": "CREATE SCHEMA later",
              "pg_extension pgcrypto": "CREATE TABLE salted (salt text DEFAULT gen_salt('bf'))"}

with server() as s:
    admin, cases = Session(s.url), []
    admin.must("CREATE USER eve", f"GRANT CREATE ON DATABASE {admin('SELECT current_database()')} TO eve",
               "CREATE SCHEMA private", "CREATE EXTENSION pgcrypto", "SET lock_timeout = '3s'")
    eve = log_in(s.url, "eve")
    for name, migration in MIGRATIONS.items():
        eve.must("BEGIN", f'CREATE PUBLICATION "{name}"')
        admin.must("BEGIN")
        cases.append((migration, (admin(migration), eve("COMMIT"), admin("COMMIT")), (-1, -1, -1)))
    eve.must("BEGIN", "CREATE PUBLICATION p")
    rival = admin.waiting("CREATE PUBLICATION p")
    eve.must("COMMIT")
    expect_all(*cases, ("a second publication of one name", rival.result(20), "42710", "23505", "55P03"))
