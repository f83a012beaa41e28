"""S1: `ALTER SEQUENCE … SET SCHEMA` moves an identity's sequence away from its table, and a dump then restores the column with no identity and no sequence.

PostgreSQL rejects that move with 0A000, for a `serial` too, and `OWNED BY` a table of another schema with 55000.

Promises: D50, D97.
Cause: only `SEQUENCE NAME`, in `configured` of crates/sql/ddl/src/sequence.rs, compares the two schemas. It is what refuses the dump.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and for a table that is moved with its sequence (the first case).
"""
from _dump import restored
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE SCHEMA shop", "CREATE SEQUENCE shop.spare", "CREATE TABLE seats (id serial, n int)",
           *(f"CREATE TABLE {table} (id int GENERATED ALWAYS AS IDENTITY)" for table in ("fans", "orders")), "ALTER TABLE fans SET SCHEMA shop")
    moved = a("ALTER SEQUENCE orders_id_seq SET SCHEMA shop")
    copy, _ = restored(s.url)
    expect_all(("the restored table that was moved whole", copy("INSERT INTO shop.fans DEFAULT VALUES RETURNING id"), 1),
               ("the restored table whose sequence was to move", copy("INSERT INTO orders DEFAULT VALUES RETURNING id"), 1),
               ("moving an identity's sequence", moved, "0A000"),
               ("moving a serial's", a("ALTER SEQUENCE seats_id_seq SET SCHEMA shop"), "0A000"),
               ("an owner in another schema", a("ALTER SEQUENCE shop.spare OWNED BY seats.n"), "55000", "0A000"))
