"""S2: the values of a written row are computed in another order than PostgreSQL's, so `currval` stores the wrong id.

`INSERT INTO nodes (parent) SELECT currval('nodes_id_seq') FROM …` makes the new row its own parent. `Binder::insert_source` in
crates/sql/planner/src/bind/write.rs mixes the query's outputs with the defaults in the order of the table's columns. PostgreSQL computes a volatile
select list first, from left to right. `Binder::assignments` keeps the order of SET, where PostgreSQL takes that of the table's columns.
Fix: give a volatile select list a projection of its own, and sort the assignments by column.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE nodes (id serial PRIMARY KEY, parent bigint, name text)", "CREATE TABLE names AS SELECT 'leaf' AS name",
             "INSERT INTO nodes (name) VALUES ('root')",
             "CREATE TABLE invoices (code text, id bigint)", "CREATE SEQUENCE numbers", "SELECT nextval('numbers')",
             "CREATE TABLE orders (id bigint, code text)", "INSERT INTO orders DEFAULT VALUES")
    expect_all(("the leaf's parent", sql("INSERT INTO nodes (parent, name) SELECT currval('nodes_id_seq'), name FROM names RETURNING parent"), 1),
               ("an invoice's code has its id", sql("INSERT INTO invoices (id, code) SELECT nextval('numbers'), 'I-' || currval('numbers') FROM names "
                                                    "RETURNING code = 'I-' || id"), True),
               ("an order's code has its id", sql("UPDATE orders SET code = 'O-' || currval('numbers'), id = nextval('numbers') RETURNING code = 'O-' || id"), True))
