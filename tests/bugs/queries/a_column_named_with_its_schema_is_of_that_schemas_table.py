"""S1: the schema in `schema.table.column` is ignored, so a DELETE or UPDATE that compares two tables of one name hits every row.

`Binder::column` in crates/sql/planner/src/bind/scope.rs matches `[.., relation, name]`, and `Binder::relation` takes the
innermost relation with that bare name. In a subquery over archive.orders, `live.orders.id` therefore means archive.orders.id,
and `archive.orders.id = live.orders.id` is always true. `star_qualifier` in bind/expression.rs drops the schema of `s.t.*` too.
A schema that does not exist is accepted as well. Query builders such as jOOQ qualify every column in this way.
Fix: remember which table an unaliased relation is, and let a name with a schema match only that table.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE SCHEMA live", "CREATE SCHEMA archive",
             "CREATE TABLE live.orders (id int PRIMARY KEY, total int)", "CREATE TABLE archive.orders (id int PRIMARY KEY, total int)",
             "INSERT INTO live.orders VALUES (1, 10), (2, 20), (3, 30)", "INSERT INTO archive.orders VALUES (1, 10)")
    is_archived = "EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id)"
    waiting = sql.rows(f"SELECT id FROM live.orders WHERE NOT {is_archived} ORDER BY id")
    unknown = sql("SELECT nowhere.orders.id FROM live.orders")
    deleted = sql(f"DELETE FROM live.orders WHERE {is_archived}")
    expect_all(("the orders that are not archived", waiting, [(2,), (3,)], "0A000"),
               ("a column of a schema that does not exist", unknown, "42P01", "0A000"),
               ("deleting the one archived order", deleted, 1, "0A000"),
               ("the unarchived orders that are left", sql("SELECT count(*) FROM live.orders WHERE id > 1"), 2))
