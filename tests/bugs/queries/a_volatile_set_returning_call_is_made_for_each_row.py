"""S2: a volatile set-returning call in a select list is made once for the whole query unless it uses a column, so all rows get the same values.

`SELECT id, new_codes(2) FROM orders` gives every order the same two codes, and `generate_series(1, (random() * 9)::int)` one length.
`Binder::simple_select` in crates/sql/planner/src/bind/query.rs makes the calls an ordinary inner join with a Functions node. With no
free slots, `order_inputs` and `attach` in optimize/join.rs put it first, or on the built side of a hash join, and run it once.
Fix: give the select list's sets an operator of their own, or a join that is always a loop over the rows.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 50)",
             "CREATE TABLE vouchers (order_id int, code uuid)",
             "CREATE FUNCTION new_codes(n int) RETURNS SETOF uuid LANGUAGE sql AS 'SELECT gen_random_uuid() FROM generate_series(1, n)'")
    done = sql("INSERT INTO vouchers SELECT id, new_codes(2) FROM orders")
    lengths = """SELECT count(DISTINCT n) > 1 FROM (SELECT count(*) AS n
                 FROM (SELECT id, generate_series(0, (random() * 9)::int) FROM orders) AS lines GROUP BY id) AS sizes"""
    expect_all(("different codes among 100 vouchers", sql("SELECT count(DISTINCT code) FROM vouchers"), 0 if done == "0A000" else 100),
               ("series of random lengths differ", sql(lengths), True, "0A000"))
