"""S5: a role with no grant fails the commit of any migration with 40001, by making a temporary table whose default names the table that is being changed.

Seen on 18dfe327. Of a change and a mention of one name, the later commit fails (`Difference::write`, crates/sql/executor/src/ddl/difference.rs), and anybody may
mention a name. Revoking TEMPORARY on the database closes the way.
Fix: let the change commit, and have a temporary object fail when it is next used if what it names has changed since it was bound.
"""
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE TABLE orders (id int PRIMARY KEY)")
    eve = log_in(s.url, "eve")
    admin.must("BEGIN", "ALTER TABLE orders ADD note text")
    bait = eve.waiting("CREATE TEMP TABLE bait (of regclass DEFAULT 'orders')")
    with contextlib.suppress(TimeoutError):
        bait.result(5)
    expect(admin("COMMIT"), -1, what="the migration's commit")
