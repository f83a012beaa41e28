"""S3: A database's owner, who may not end a superuser's session, drops the database under it by `DROP DATABASE … WITH (FORCE)`.

`pg_terminate_backend` of that session is refused with 42501, and a plain DROP DATABASE with 55006. PostgreSQL refuses the forced drop with 42501 too.
Here it succeeds, and the superuser's open transaction is lost. The owner could have dropped the database once it was idle, so the harm is small.

Promises: D102 (a role stops only the sessions that PostgreSQL would let it), D313 (nothing is allowed that PostgreSQL denies).

Cause (read): the drop in crates/sql/ddl/src/database.rs looks at no session at all if it has the option `force`.

Suggested fix: unless the role is a superuser, ask the gateways for the roles of the database's sessions, and apply the rule of `pg_terminate_backend`.

It showed in 6 of 6 runs. 0.4.1 has it too.
The control: it holds on PostgreSQL (ON_POSTGRES=1).
"""
from rig import *

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE USER tenant CREATEDB")
    tenant = Session(running.url, user="tenant")
    tenant.must("CREATE DATABASE shop")
    operator = Session(running.url, dbname="shop")
    operator.must("CREATE TABLE notes (id int PRIMARY KEY)", "BEGIN", "INSERT INTO notes VALUES (1)")
    assert tenant(f"SELECT pg_terminate_backend({operator('SELECT pg_backend_pid()')})") == "42501"
    expect_all(("the forced drop", tenant("DROP DATABASE shop WITH (FORCE)"), "42501"), ("the superuser's commit", operator("COMMIT"), -1))
