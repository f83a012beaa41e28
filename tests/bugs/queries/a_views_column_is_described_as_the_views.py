"""S2: a result's description gives a view's column as that of the table below, so JDBC names the wrong table, and calls a column NOT NULL that returns NULL.

Promises D50, B15. PostgreSQL's RowDescription has the view's OID and the column's place in the view. Drivers look those up in `pg_attribute`:
JDBC for `getTableName`, `isNullable` and `isAutoIncrement`. By the look of it, the binder carries a column's origin through the expansion of a view.
No row is wrong. It shows every time, on 0.4.0 too. It holds with ON_POSTGRES=1. To name no origin holds too.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY, seat int)", "INSERT INTO seats VALUES (1)",
           "CREATE VIEW sales AS SELECT s.id AS seat, o.id AS sale FROM seats s LEFT JOIN orders o ON o.seat = s.id")
    answer = a.connection.pgconn.exec_(b"SELECT sale FROM sales")
    assert answer.get_value(0, 0) is None
    origin = a.rows("SELECT attrelid::regclass::text, attname::text, attnotnull FROM pg_attribute "
                    f"WHERE attrelid = {answer.ftable(0)} AND attnum = {answer.ftablecol(0)}")
    expect(origin, [("sales", "sale", False)], [], what="the column's table, name and NOT NULL")
