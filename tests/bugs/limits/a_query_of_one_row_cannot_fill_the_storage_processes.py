"""S4: a role with no grant at all makes storage processes take 250 times the size of a row, which may be 64 MiB. No limit of the statement's applies there.

A reduction may have 256 parts (crates/sql/executor/src/execute/term.rs), and `Reducer::rank` and `Reducer::fold` (crates/base/protocol/src/reduce.rs)
copy a cell for each rank or measure. The cursor counts only the row itself. The slow read is sent to the other replicas too, so all three grow.
Here the row has 3 MB, to spare the machine. One of 60 MB would need 15 GB in each.

Fix: have the reducer hand back a long row as it is, which it may always do, and count what it copies.
"""
# Slow set: takes gigabytes.
from rig import *
from _roles import *

with cluster(gateways=1, storage_memory=128) as c:
    storage = c.pids("storage")
    Session(c.url).must("CREATE USER eve")
    eve = log_in(c.url, "eve")
    eve.must("CREATE TEMP TABLE t (k int PRIMARY KEY, a text)", "INSERT INTO t VALUES (1, repeat('x', 3000000))", "SET statement_timeout = '3s'")
    eve("SELECT k FROM t ORDER BY " + ", ".join(["a"] * 250) + " LIMIT 1")
    time.sleep(2)
    peaks = [peak_megabytes(pid) for pid in storage]
    if max(peaks) > 400:
        raise Bug(f"ordering one row of 3 MB took the storage processes, which were given 128 MB, to {peaks} MB")
