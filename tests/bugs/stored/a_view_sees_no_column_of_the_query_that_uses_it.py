"""S2: a whole-row reference in a view, such as `to_jsonb(customer)`, turns into a column of the query that uses the view, if that has one of the same name.

`Binder::view` in crates/sql/planner/src/bind/from.rs binds the view's text with the levels of the enclosing query still in sight, and
`Binder::column` in bind/scope.rs tries the columns of all levels before it tries a relation. So the view gives other rows
when it is joined to, or read in a subquery of, a table with a column that is named like the view's table or alias.
Fix: hide all enclosing levels while a view is bound, as is done for the names of WITH queries.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE customer (id int PRIMARY KEY, name text)", "INSERT INTO customer VALUES (1, 'Ann')",
             "CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customer, snapshot jsonb)", "INSERT INTO orders VALUES (10, 1)",
             "CREATE VIEW documents AS SELECT id, to_jsonb(customer) AS document FROM customer")
    ann = {"id": 1, "name": "Ann"}
    sql.must("UPDATE orders SET snapshot = (SELECT document FROM documents WHERE documents.id = orders.customer)")
    expect_all(("the view alone", sql("SELECT document FROM documents"), ann),
               ("the view in a join", sql("SELECT document FROM orders JOIN documents ON documents.id = orders.customer"), ann),
               ("what an UPDATE stored from the view", sql("SELECT snapshot FROM orders"), ann))
