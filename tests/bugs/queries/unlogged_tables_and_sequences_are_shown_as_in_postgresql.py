"""S5: `pg_publication_tables` lists unlogged tables under `FOR ALL TABLES`, dropping one from a publication that lacks it gives 22023 for 42704, and `OWNED BY NONE` makes an unlogged table's sequence show as logged.

Seen on 95d1de0c. `UNLOGGED` has no effect here: such a table and its sequence are as durable as any other.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE loud (id int PRIMARY KEY)", "CREATE UNLOGGED TABLE quiet (id serial PRIMARY KEY)",
           "CREATE PUBLICATION everything FOR ALL TABLES", "CREATE PUBLICATION news FOR TABLE loud", "ALTER SEQUENCE quiet_id_seq OWNED BY NONE")
    expect_all(("all tables", a.rows("SELECT tablename::text FROM pg_publication_tables WHERE pubname = 'everything' ORDER BY 1"), [("loud",)]),
               ("dropping a table that is not published", a("ALTER PUBLICATION news DROP TABLE quiet"), "42704"),
               ("the sequence", a("SELECT relpersistence::text FROM pg_class WHERE relname = 'quiet_id_seq'"), "u"))
