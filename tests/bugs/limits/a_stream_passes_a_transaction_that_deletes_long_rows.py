"""S4: one committed transaction that deletes many long rows stops every replication stream for good: "the gateway is short of memory".

A write set counts only the keys of deleted rows, but the row log has each old row whole, and an epoch is handled in one piece.
`LogReader::next` in crates/commit/transaction/src/slots/reader.rs gathers all of it in the gateway, also for tables that the consumer does not want. So each
attempt fails at the same place, and the slot can only be dropped. `RowLog::entries` in crates/commit/storage/src/row_log.rs holds the same in memory on
all three replicas at once: here they grow from 200 MB to 800 with --storage-memory=128, and without a slot they do not grow. Nothing bounds that but the
table's size. A continuous backup reads the log in the same way. The gateway's limit is checked as work is counted: the same bytes in 6,000 rows got through once.

A fix: count old rows against the transaction's limit while there is a slot, or write, fetch and decode an epoch in bounded pieces.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import Stream

with cluster(gateways=1, journals=1, checkers=1, storage_memory=128, gateway_memory=512) as c:
    s = Session(c.url)
    s.must("SET ledgerline.patient_reads = on", "CREATE TABLE files (id int PRIMARY KEY, body text)", "CREATE TABLE done (id int)",
           "CREATE PUBLICATION shop FOR ALL TABLES")
    for first in range(0, 60000, 500):
        s.must(f"INSERT INTO files SELECT i, repeat('x', 10000) FROM generate_series({first}, {first + 499}) i")
    s.must("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "BEGIN")
    for first in range(0, 60000, 500):
        s(f"DELETE FROM files WHERE id BETWEEN {first} AND {first + 499}")
    print("COMMIT:", s("COMMIT"))
    while s("INSERT INTO done VALUES (1)") == "40001":
        pass
    short, deadline = 0, time.time() + 180
    while time.time() < deadline:
        try:
            stream = Stream(c.url, "feed")
            while time.time() < deadline:
                if b"public.done" in ((stream.next() or (0, None))[1] or b""):
                    sys.exit()
        except ConnectionError as error:
            print(error)
            short += "memory" in str(error)
            if short == 3:
                raise Bug(f"three attempts to read the slot ended with: {error}")
            time.sleep(2)
    raise RuntimeError("the stream neither failed nor ended in 3 minutes")
