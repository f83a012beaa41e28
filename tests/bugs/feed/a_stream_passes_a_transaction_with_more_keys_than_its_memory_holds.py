"""S4: a transaction with a million short rows stops every stream at a gateway with less memory than its writer had: "the gateway is short of memory".

This describes commit 5f342bb. Long rows wait in a file, but `LogReader` and `Decoder::decode` hold some hundreds of bytes for each key, step and event
of an epoch, and an epoch may have several large transactions. Each attempt fails at the same place, so the slot can only be dropped.

A fix: sort an epoch's changes in a temporary file.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import Stream

ROWS, SHAPE = 1_000_000, dict(gateways=1, journals=1, checkers=1)

with scratch() as folder:
    with Cluster(folder / "cluster", **SHAPE) as c:
        s = Session(c.url)
        s.must("SET ledgerline.patient_reads = on", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
               "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "INSERT INTO t VALUES (-1)")
        inserts = [f"INSERT INTO t SELECT generate_series({first}, {first + 4999})" for first in range(0, ROWS, 5000)]
        s.must("BEGIN", *inserts, "COMMIT")
    with Cluster(folder / "cluster", gateway_memory=256, **SHAPE) as c:
        stream, count = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), 0
        try:
            while count <= ROWS:
                count += (stream.next(180)[1] or b"").startswith(b"I")
        except ConnectionError as error:
            if "memory" in str(error):
                raise Bug(f"after {count} rows the stream ended with: {error}")
            raise
