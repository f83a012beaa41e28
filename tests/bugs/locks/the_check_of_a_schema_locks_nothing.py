"""S4: `ledgerline_check_schema()` locks each table that some routine would drop, rename or refer to, so it waits for its writers and holds up the next.

Seen on a87005ed, under PostgreSQL's READ COMMITTED. The check made a routine's changes of schema in full before it undid them.
"""
from rig import Session, cluster, expect_all

BODIES = ["DROP TABLE orders", "ALTER TABLE orders RENAME TO old_orders", "COMMENT ON TABLE orders IS 'old'",
          "CREATE TABLE lines (id serial, of_order int REFERENCES orders); INSERT INTO lines (of_order) VALUES (1)"]

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    writer, checker = Session(c.url), Session(c.url)
    checker.must("CREATE TABLE orders (id serial PRIMARY KEY)", "SET lock_timeout = '1s'",
                 *(f"CREATE PROCEDURE p{number}() LANGUAGE plpgsql AS $$ BEGIN {body}; END $$" for number, body in enumerate(BODIES)))
    writer.must("BEGIN", "INSERT INTO orders DEFAULT VALUES")
    checker.must("BEGIN")
    expect_all(("the findings", checker("SELECT ledgerline_check_schema()"), []),
               ("a real change after it", checker("CREATE TABLE notes (); COMMIT"), -1),
               ("the writer's commit", writer("COMMIT"), -1),
               ("the tables", writer.rows("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"), [("notes",), ("orders",)]))
