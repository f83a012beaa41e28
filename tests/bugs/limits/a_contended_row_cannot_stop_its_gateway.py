"""S4: a role that may create a table aborts the gateway's whole process, with all its sessions, as often as it likes.

The binary form of `oidvector` and `int2vector` accepts a NULL element (`read_array`, crates/sql/types/src/binary.rs), and printing one panics
(crates/sql/types/src/text.rs). In a statement that is XX000. But `Worker::rank` (crates/sql/gateway/src/worker.rs) prints the keys of contended rows
for the console, by `Services::name_row`, outside any governor, and a panic there is not contained.

Fix: refuse NULL in those types, and contain a panic in `name_row`, since it runs the code of every type on values that clients chose.
"""
# Expected to fail until its bug is fixed.
import struct

from rig import *
from _roles import *

OIDVECTOR, WITH_A_NULL = 30, struct.pack("!6i", 1, 1, 26, 1, 0, -1)

with cluster(gateways=1) as c:
    bystander = Session(c.url)
    bystander.must("CREATE USER eve", "CREATE SCHEMA eve AUTHORIZATION eve")
    holder, waiter = log_in(c.url, "eve"), log_in(c.url, "eve")
    holder("CREATE TABLE t (k oidvector PRIMARY KEY, v int)")
    holder.connection.pgconn.exec_params(b"INSERT INTO t VALUES ($1, 0)", [WITH_A_NULL], [OIDVECTOR], [1])
    holder("BEGIN; UPDATE t SET v = 1")
    waiting = waiter.waiting("UPDATE t SET v = 2")
    holder("COMMIT")
    waiting.result()
    time.sleep(3)
    expect(bystander("SELECT 1"), 1, what="another role's idle session")
