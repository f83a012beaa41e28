"""S5: A `test_decoding` slot sends the rows of an unlogged table, and a TRUNCATE and all rows for each REFRESH MATERIALIZED VIEW. PostgreSQL sends neither.

Promises: D363 ("an unlogged one is not sent"), D361. docs/replication.md also says that this plugin "gets every table".
Cause: only publications leave these out, and this plugin has none (crates/sql/publisher; a guess).
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _stream import *

with server() as s:
    Session(s.url).must("CREATE UNLOGGED TABLE cache (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY)", "CREATE MATERIALIZED VIEW report AS TABLE orders",
                        "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
                        "INSERT INTO cache VALUES (1)", "INSERT INTO orders VALUES (2)", "REFRESH MATERIALIZED VIEW report")
    expect(changes(s.url, "s"), ["table public.orders: INSERT: id[integer]:2"], what="the changes")
