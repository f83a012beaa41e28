# A replay believed the page cache after a failed sync

## How it showed

A thin volume under a journal's replicas refused writes for half a second. The replicas stopped, restarted and were healthy. An orderly reboot then lost all 50 later commits.

## Cause

Linux marks the pages that it could not write as clean. So the restarted replica's sync wrote nothing, and its replay read records that only the cache had. Its next segment named an end of the
last one that the disk lacked, and after the reboot the chain was broken there.

## Fix

A replay uses `Disk::read_durable`, which reads with `O_DIRECT`. To drop the pages with `POSIX_FADV_DONTNEED` is only advice, and leaves those that any process has mapped. It is done too, for file systems without direct reads.
To write the cached tail again would also work, but needs a disk that takes writes before the replica can answer its peers.

The other durable files were read for the same mistake:

| file | why a failed sync does no harm |
|---|---|
| RocksDB's tables | One is named in the manifest only after its sync, and a retry writes a new file |
| RocksDB's manifest | Every start writes and syncs a new one |
| The topology, `machine.json`, marks, backups | Each is written whole under another name, and renamed only after its sync |

That reading found names that were never synced at all: keys and certificates, a new node's directory, the store's directory, and both the making and the removal of `unfinished-restore`. They are now.

## Tests

`commits_after_a_failed_sync_outlast_a_loss_of_power` in `crates/base/consensus/tests/group`, `every_start_writes_a_new_manifest` in storage's stories, and
[the reproduction](../../tests/bugs/cluster/commits_after_a_failed_sync_outlast_a_reboot.py) on ext4. The simulator's disk keeps a failed batch in its cache until the power fails, and a mutant reads that cache.
The new syncs of names have no test.

## A second reading

The cluster ran on ext4 over a thin volume, beside two writers that checked each read against what they had been told. The pool was filled and freed, the cluster killed, and the volume mounted again.

| the sync that failed | outcome |
|---|---|
| An overwrite in the sequencer's log, on all three replicas | Held: no commit lost, no wrong read |
| A table file, on all three storage replicas | Held |
| One that made a log file longer | **The replica never started again,** in five runs of five. Nothing was lost, and mounting again cured it. e0bd83f0 did start |

The third was a fault of the fix above. After such a failure, ext4 lists the new blocks as awaiting allocation, and any read that misses the cache fails with `EIO`. The replay had just dropped that cache.

| option | outcome |
|---|---|
| `fallocate` over the file | Tried. The reads still fail |
| Take unreadable blocks for zeros | Rejected. A volume that refuses reads for a moment would cut the log short |
| **Write just those blocks again from the cache, and sync** | Chosen. The cache is now dropped after the read, and not before. If Linux has evicted the pages meanwhile, it still takes a reboot |

[Its reproduction](../../tests/bugs/cluster/a_log_that_failed_to_grow_starts_again.py) needs a real ext4. A failed sync of the manifest itself was not forced.

The simulator's `find_on_disks` now opens a copy of each disk. A copy has only what is durable, and the check can no longer write to a live disk, so it is at least as strict.

A third reading, of ffc52f9e and with no run, found no fault. Only blocks that the disk refuses are written again, and the replay still takes its bytes from the disk, after their sync. Any failure on that path stops the start.
