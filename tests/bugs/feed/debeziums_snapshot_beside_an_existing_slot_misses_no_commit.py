"""S1: Debezium silently loses commits whenever it takes its first snapshot with a slot that exists already, as after a restart during that snapshot.

It then imports no snapshot. In one transaction at the default level, it reads the catalog, `pg_current_wal_lsn()` and the tables, and streams from that LSN.
Here the rows are those of the transaction's first statement and the LSN is later, so the commits between the two are in neither.
Debezium 3.7.1 with the settings of tests/debezium missed 23 to 42 rows in 4 of 4 runs. It missed none in 2 of 2 on PostgreSQL, nor with a new slot,
nor under `ledgerline.read_committed = 'postgresql'`. This sends the same statements, and needs no Java.
Promises D361 and D75. Default settings. 0.4.0 has the bug too.
Cause: READ COMMITTED is snapshot isolation, but `Services::current_lsn` (crates/sql/context/src/replication.rs) takes a new snapshot at each call.
Seen 3 of 3 on 4663694d. It holds with ON_POSTGRES=1.
"""
import re

from _stream import Stream
from rig import Session, expect, server

with server(gateways=1) as c:
    shop, debezium = Session(c.url), Session(c.url)
    shop.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('debezium', 'test_decoding')",
              "INSERT INTO orders VALUES (1)")
    debezium.must("BEGIN", "SELECT current_catalog", "SELECT relname FROM pg_class")
    shop.must("INSERT INTO orders VALUES (2)")
    high, low = debezium("SELECT pg_current_wal_lsn()::text").split("/")
    shop.must("INSERT INTO orders VALUES (3)")
    seen = {row[0] for row in debezium.rows("SELECT id FROM orders")}
    debezium.must("ROLLBACK")
    shop.must("INSERT INTO orders VALUES (4)")
    stream = Stream(c.url, "debezium", int(high, 16) << 32 | int(low, 16))
    while 4 not in seen:
        seen.update(map(int, re.findall(rb"INSERT: id\[integer\]:(\d+)", stream.next(30)[1] or b"")))
    stream.close()
    expect(sorted(seen), [1, 2, 3, 4], what="the orders in the snapshot or the stream")
