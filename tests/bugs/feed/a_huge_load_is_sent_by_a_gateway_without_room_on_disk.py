"""S5: a gateway that cannot write temporary files holds all of a huge load in memory to order it, and so ends the stream with 53200.

This describes commit f52dc72. The rows must come, and in their order.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import Stream

ROWS = 100_000
with scratch() as folder:
    os.environ["TMPDIR"] = str(folder / "missing")
    with Cluster(folder / "cluster", gateways=1, journals=1, checkers=1, gateway_memory=1024) as c:
        Session(c.url).must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
                            f"INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series(1, {ROWS}) n")
        stream, ids = Stream(c.url, "s"), []
        while not (line := stream.next(120)[1] or b"").startswith(b"COMMIT") or not ids:
            if line.startswith(b"table"):
                ids.append(int(line[:80].split(b"id[integer]:")[1].split()[0]))
        expect(ids == list(range(1, ROWS + 1)), True, what=f"whether the {len(ids)} rows are all there, and in order")
