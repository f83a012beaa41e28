"""S4: `SELECT * FROM t WHERE k > $1` with a value of some megabytes takes hundreds of times that, whatever the gateway's limit.

The bound is copied into a scan for each of the 256 buckets, and again into the requests that the thread's driver encodes. Keys that are
written are held to 8,191 bytes, but those that are looked for are not (crates/sql/executor/src/execute/scan.rs), and there is no checkpoint
or account on the way. With 10 MB a gateway that is limited to 2,048 MB passed 4,000 MB and stalled its other sessions, and it grows in proportion.

Fix: cut a bound to the longest key that can be stored, and answer a lookup of a longer key without asking storage.
"""
# Slow set: takes gigabytes.
from rig import *
from _roles import *

LIMIT = 512

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE TABLE fans (name text PRIMARY KEY)", "CREATE USER eve", "GRANT SELECT ON fans TO eve")
    answer = log_in(c.url, "eve")("SELECT count(*) FROM fans WHERE name > %s", ["x" * 2_000_000])
    peak = peak_megabytes(gateway)
    if peak > LIMIT:
        raise Bug(f"a parameter of 2 MB took a gateway that is limited to {LIMIT} MB to {peak} MB (the answer was {answer!r})")
