"""S2: the rows of one `INSERT` into a partitioned table are sent partition by partition, and not in their order. An outbox's events so overtake each other.

Promise: D120. Cause, by reading: each partition's part of a statement goes into the change list by itself (`note_changes` in
crates/sql/executor/src/write/change_list.rs). Seen 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _stream import changes
from rig import *

with server() as it:
    Session(it.url).must("CREATE TABLE outbox (id int PRIMARY KEY) PARTITION BY HASH (id)",
                         *(f"CREATE TABLE outbox_{n} PARTITION OF outbox FOR VALUES WITH (MODULUS 2, REMAINDER {n})" for n in (0, 1)),
                         "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "INSERT INTO outbox SELECT generate_series(1, 20)")
    expect([int(line.rpartition(":")[2]) for line in changes(it.url, "feed")], list(range(1, 21)), what="the order of the events")
