"""S1: At PostgreSQL's READ COMMITTED, a migration that points a view at its copy loses a row, if it or a view below was pointed elsewhere and written meanwhile.

Promise: D118. PostgreSQL makes the rival wait.
"""
import contextlib

from rig import Session, expect, meanwhile, server

with server() as s:
    Session(s.url).must("DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET ledgerline.read_committed = postgresql', current_database()); END $$")
    migration, shop = Session(s.urls[0]), Session(s.urls[1])
    for n, turned in enumerate(["latest", "orders"]):
        shop.must(f"CREATE TABLE first{n} (fan text)", f"CREATE TABLE second{n} (fan text)",
                  f"CREATE VIEW latest{n} AS TABLE first{n}", f"CREATE VIEW orders{n} AS TABLE latest{n}")
        migration.must("BEGIN", f"CREATE TABLE fresh{n} AS TABLE orders{n}")
        sale = meanwhile(shop.must, f"CREATE OR REPLACE VIEW {turned}{n} AS TABLE second{n}", f"INSERT INTO orders{n} VALUES ('ann')")
        with contextlib.suppress(TimeoutError):
            sale.result(2)
        print("the migration:", migration(f"CREATE OR REPLACE VIEW orders{n} AS TABLE fresh{n}"), migration("COMMIT"))
        sale.result(20)
        expect(shop(f"TABLE orders{n}"), "ann", what=f"the acknowledged order, after a turn of {turned}")
