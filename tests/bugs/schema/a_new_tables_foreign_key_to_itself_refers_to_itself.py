"""S1: A tenant's table that refers to itself is bound to the table of that name in `public`, whose deletes then cascade into it.

With `search_path = tenant, public`, `CREATE TABLE comments (… parent int REFERENCES comments)` means the new table. ddl/constraint.rs
`foreign_key` looks the name up before ddl/table.rs `create_table` has put the table in the catalog, and takes it for its own only if
nothing is found. So it finds the next schema's, with no error. Replies to comments that the tenant lacks are then accepted, its own
deletes leave orphans, and a DELETE or a TRUNCATE … CASCADE in `public` destroys the tenant's rows.
Fix: resolve the name as if the new table were in its schema. That also ends the converse: `REFERENCES elsewhere.comments`, where there
is no such table, silently means the new one.
"""
# Expected to fail until its bug is fixed.
from rig import *

CREATE = "CREATE TABLE comments (id int PRIMARY KEY, parent int REFERENCES comments ON DELETE CASCADE)"

with server() as s:
    shared, tenant = Session(s.urls[0]), Session(s.urls[1])
    shared.must(CREATE, "INSERT INTO comments VALUES (1, NULL), (2, NULL), (9, NULL)", "CREATE SCHEMA tenant")
    tenant.must("SET search_path = tenant, public", CREATE, "INSERT INTO comments VALUES (1, NULL), (2, NULL), (3, 1), (4, 2)")
    reply_to_nothing = tenant("INSERT INTO comments VALUES (5, 9)")
    shared.must("DELETE FROM comments WHERE id = 1")
    tenant.must("DELETE FROM comments WHERE id = 2")
    expect_all(("the tenant's reply, after a delete in public", tenant("SELECT count(*) FROM comments WHERE id = 3"), 1),
               ("a reply whose comment the tenant has deleted", tenant("SELECT count(*) FROM comments WHERE id = 4"), 0),
               ("a reply to a comment that only public has", reply_to_nothing, "23503"))
