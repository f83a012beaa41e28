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
