"""S1: if the source's user is no superuser, the cut-over ends nobody's session, so the application goes on committing to the old database.

docs/import.md allows a user that "owns the database and its tables and has REPLICATION and pg_signal_backend", which is
all that a hosted PostgreSQL gives. `stop_writes` in crates/operate/import/src/source.rs picks the sessions to end by
`backend_type` and `backend_start` of pg_stat_activity. For another role's session those are NULL without pg_read_all_stats,
so none is picked. The source is read-only only for new sessions, so every pooled connection keeps writing. Both commands
report success, and every later commit is missing from the target. With `target_session_attrs=read-write` the
application never moves over.

A fix: choose sessions by the columns that all may see (datname, pid, usename), or demand pg_read_all_stats in
`obstacles`; and refuse the cut-over while any foreign session of the database remains.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE ROLE keeper LOGIN REPLICATION IN ROLE pg_signal_backend", "CREATE ROLE app LOGIN",
                        "CREATE DATABASE shop OWNER keeper")
    as_role = lambda role: p.url.replace("postgres@", f"{role}@").rsplit("/", 1)[0] + "/shop"
    Session(as_role("keeper")).must("CREATE TABLE orders (id int PRIMARY KEY)", "GRANT ALL ON orders TO app")
    application = Session(as_role("app"))
    application.must("INSERT INTO orders VALUES (1)")
    with Import(as_role("keeper"), c.url) as moving:
        if moving.is_running() and moving.cut_over():
            late = application("INSERT INTO orders VALUES (2)")
            if late == 1:
                raise Bug(f"after the cut-over the source committed order 2, and the target has {Session(c.url).rows('TABLE orders')}")
