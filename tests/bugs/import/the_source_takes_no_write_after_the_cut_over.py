"""S1: after the cut-over, a driver that says BEGIN READ WRITE goes on committing to the old database, and those commits never reach the target.

docs/import.md admits that the source is read-only "by a mere default". But some drivers override that in every transaction without the application's
knowing, and they reconnect at once when their sessions are ended. `stop_writes` in crates/operate/import/src/source.rs only sets
default_transaction_read_only, and `finish` in steps.rs then drops the slot, so nothing notices.

A fix: also keep other roles from connecting to the source (REVOKE CONNECT, or CONNECTION LIMIT 0), and say how to undo that.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE ROLE app LOGIN", "GRANT ALL ON orders TO app")
    with Import(p.url, c.url) as moving:
        if moving.cut_over():
            with contextlib.suppress(psycopg.Error):
                Session(p.url.replace("postgres@", "app@")).must("BEGIN READ WRITE", "INSERT INTO orders VALUES (1)", "COMMIT")
                raise Bug(f"after the cut-over the source committed an order, and the target has {Session(c.url).rows('TABLE orders')}")
