"""S4: Ordinary loads of narrow rows take a store to many times its `--storage-memory`, on all three replicas at once.

Promise: D218 (storage keeps to its memory setting). This is K16, which had no test.
Cause: no flush can take any part of an epoch (crates/commit/storage/src/store/apply.rs), so a commit is in memory whole: as its changes, in the write log, in
the tree, and in the flush's sorted list. `Index::is_buffer_full` (index/flush.rs) lets the next large epoch in as soon as that flush has begun, and `Index::evict` (index/cache.rs)
lets the tree grow to twice what is unflushed. None of this is charged to the setting.
It allows three times the setting, on top of what an idle store takes.
Seen 3 of 3 times. With CONTROL=1 the same rows come in commits of 10,000.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *
from _stores import *

MEMORY, LOADERS, ROWS = 128, 3, 800_000
STEP = 10_000 if os.environ.get("CONTROL") else ROWS

with cluster(gateways=1, journals=1, checkers=1, storage_memory=MEMORY) as c:
    session, stores = Session(c.url), c.pids("storage")
    session.must("CREATE TABLE accounts (id bigint PRIMARY KEY, name text)", "INSERT INTO accounts VALUES (-1)")
    idle = max(map(memory_mb, stores))

    def load(first):
        Session(c.url).must(*[f"INSERT INTO accounts SELECT n, repeat('x', 100) FROM generate_series({start}, {start + STEP - 1}) n"
                              for start in range(first, first + ROWS, STEP)])

    for loader in [meanwhile(load, number * ROWS) for number in range(LOADERS)]:
        loader.result()
    time.sleep(3)
    peaks = list(map(memory_mb, stores))
    print(f"idle: {idle} MB, peaks: {peaks} MB")
    if max(peaks) > idle + 3 * MEMORY:
        raise Bug(f"stores with --storage-memory={MEMORY} took {peaks} MB")
