"""S1: One bad block makes a store delete all rows whose keys share their first 64 bytes with it. With one flipped bit on each replica, thousands of rows apart, all three delete the same sound rows, and those are lost.

Here the key is a SHA-256 in hex and a number. A URL, a path or a long name of a tenant does the same.
Promise: D138 (nothing readable is deleted for its damage until another copy is durable; replicas that are damaged in different places repair each other).
Cause: `nearest` (crates/commit/storage/src/engine/rocks/damage.rs) finds the bounds of the damage only to `BOUND_BYTES`, and `Store::fence_off` (store/damage.rs) deletes all
between them at once, without asking a peer. This is not the known case of a small file's block that spans older files: all rows are in one file.
Seen 3 of 3 times. With CONTROL=1 the hash is cut to 32 characters, and the replicas repair each other.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import hashlib

from rig import *
from _stores import *

CHUNKS = [os.urandom(200) for _ in range(30000)]
DOCUMENT = hashlib.sha256(b"a document").hexdigest()[:32 if os.environ.get("CONTROL") else 64]

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    session = Session(c.url)
    session.must("CREATE TABLE chunks (document text, number bigint, body bytea, PRIMARY KEY (document, number))")
    assert session("INSERT INTO chunks SELECT %s, number, body FROM unnest(%b) WITH ORDINALITY AS it (body, number)", (DOCUMENT, CHUNKS)) == len(CHUNKS)
    await_flushes(c)
    for store, number in zip(c.processes("storage"), (2000, 4000, 6000)):
        damage_row(store, CHUNKS[number])
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.do("verify", timeout=5)

    is_healthy = c.healthy(45)
    expect_all(("a row far from all damage", session("SELECT number FROM chunks WHERE document = %s AND number = 25000", [DOCUMENT]), 25000),
               ("the count of rows", session("SELECT count(*) FROM chunks"), len(CHUNKS)),
               ("health", is_healthy, True))
