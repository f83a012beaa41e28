"""S1: A migration that copies a view of a view, and points the outer one at the copy, commits without an acknowledged row, if the inner view was pointed at another table and written meanwhile.

Promises: D118, and sql/schema.md: "a migration that copies rows and drops the old ones loses none". It takes no fault, but two migrations at once.
The row was written through the outer view, and stays only in the other table.
Cause, by reading: `save` in ddl/src/lib.rs guards the family of `table_written_through`, but not the views in between.
Seen: in every run, at each level, PostgreSQL's READ COMMITTED too. The binary before 4e89e173 and 0.4.0 have it too. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, where the inner view stays.
"""
from rig import *

with server() as s:
    migration, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE first (fan text)", "CREATE TABLE second (fan text)",
              "CREATE VIEW latest AS TABLE first", "CREATE VIEW orders AS TABLE latest")
    migration.must("BEGIN", "CREATE TABLE fresh AS TABLE orders")
    turn = "SELECT" if os.environ.get("CONTROL") else "CREATE OR REPLACE VIEW latest AS TABLE second"
    sale = meanwhile(shop.must, turn, "INSERT INTO orders VALUES ('ann')")
    with contextlib.suppress(TimeoutError):
        sale.result(2)
    print("the migration:", migration("CREATE OR REPLACE VIEW orders AS TABLE fresh"), migration("COMMIT"))
    sale.result(20)
    expect(shop("TABLE orders"), "ann", what="the acknowledged order")
