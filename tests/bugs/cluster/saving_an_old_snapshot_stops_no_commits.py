"""S5: with 300 subscribers on a few cores, commits stop for over a second, every ten seconds, while a client keeps an old snapshot.

Seen on 95cb781 and fce66e0 by `check wide` of tests/promises. All storage processes seem to save the snapshot at the same moment
(crates/commit/storage/src/holds.rs). Whether separate machines would notice is not known. Fix: have each save it at a time of its own.
"""
# Slow set: takes long, judges a time, takes gigabytes.
from rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
with cluster(gateways=3, journals=48, subscribers=300, storage_memory=32, gateway_memory=2048) as c:
    writer, readers = Session(c.urls[0]), [Session(c.urls[1]) for _ in range(6)]
    writer.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT n, 0 FROM generate_series(1, 5000) n")

    def longest_commit(seconds):
        end, longest = time.monotonic() + seconds, 0
        while (before := time.monotonic()) < end:
            writer.must("UPDATE t SET n = n + 1 WHERE id % 20 = 0")
            longest = max(longest, time.monotonic() - before)
        return longest

    young = []
    for reader in readers:
        reader.must("BEGIN", "SELECT count(*) FROM t")
        young.append(longest_commit(3))
    old = longest_commit(35)
    print(f"The longest commit took {max(young):.2f} s beside young snapshots, and {old:.2f} s beside old ones.")
    assert max(young) < 0.7, "the machine is too slow to tell"
    expect(old < 1, True, what="every commit took less than a second")
