"""S4: one row that any writer of a table can insert stops logical replication for good, and crashes `export`.

The binary form of `oidvector` and `int2vector` accepts a NULL element (`read_array`, crates/sql/types/src/binary.rs), which PostgreSQL refuses, and printing it
panics (crates/sql/types/src/text.rs). The stream meets the row at each attempt, even once its table is dropped, so the slot has to be given up.

Fix: refuse NULL in those types.
"""
# Expected to fail until its bug is fixed.
import struct

from rig import *
from _roles import *

OIDVECTOR, WITH_A_NULL = 30, struct.pack("!6i", 1, 1, 26, 1, 0, -1)

with cluster() as c:
    admin = Session(c.url)
    admin.must("CREATE USER eve", "CREATE SCHEMA eve AUTHORIZATION eve", "CREATE TABLE orders (id int PRIMARY KEY)",
               "SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')")
    eve = log_in(c.url, "eve")
    eve("CREATE TABLE t (k int PRIMARY KEY, v oidvector)")
    eve.connection.pgconn.exec_params(b"INSERT INTO t VALUES (1, $1)", [WITH_A_NULL], [OIDVECTOR], [1])
    exported = c.do("export", "--to", c.folder.parent / "export")
    admin.must("DROP SCHEMA eve CASCADE", "INSERT INTO orders VALUES (4242)")

    follow = ["timeout", "10", POSTGRES / "pg_recvlogical", "-d", c.url, "--slot", "warehouse", "--start", "--no-loop", "--file", "-"]
    streamed = subprocess.run(follow, capture_output=True, text=True).stdout
    expect_all(("the later order reaches the consumer", "id[integer]:4242" in streamed, True), ("the export's exit status", exported.returncode, 0))
