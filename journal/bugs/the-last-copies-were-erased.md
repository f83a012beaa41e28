# The last copies of a range were erased for two bad bytes

## How it showed

One replica was away. Each of the other two had one flipped bit, in different rows. Both erased their stores, and all rows were lost.

## Cause

A replica deleted a damaged file, or its whole store, and only then asked its peers for the rows. That copy was the first to read the second replica's bad block.
A log did the like: its first write removed every segment beyond a damaged record.

## Fix

Storage gives up only the unreadable block, and deletes the rest once a peer has read its own copy and made it durable. A log keeps its stranded segments until it has caught up.
[The last copy](../the-last-copy.md) has the design.

## Tests

`damage.rs` in storage's stories, `disks.rs` in those of consensus, [the reproduction](../../tests/bugs/cluster/the_last_copies_of_a_range_are_not_erased_for_a_bad_byte.py),
and the ambushes of the simulator's `last_copies.rs`, with their mutants.

## A second reading

Bits were flipped in stores of 120,000 rows, beside two writers that put and deleted rows and checked each read. No read was wrong, and no deleted or older row came back.

| damage | outcome |
|---|---|
| An index block, a long value, or a different data block on each of three replicas | Held. Each was repaired within 10 s |
| A filter block, six times | Held. No read failed, and no damage was reported |
| `CURRENT` is missing | Held. The store is set aside |
| A store that cannot be opened, on a disk too small for two | Held |
| The length of a record in the manifest | **RocksDB deleted the later table files, without a word.** It takes the record for a torn end. Fixed: `manifest.rs` checks the records first, and the store is set aside |
| The kind of a record in the manifest | **RocksDB never returned from opening.** Fixed by the same check |
| A row on one replica, and the row log on the other two | **The slot was lost.** The first erased the only sound log, since its peer had read only rows. Fixed: the peer reads its row log too |
| Three different blocks of one commit's row log, one on each replica | **The slot is lost,** with a clear error, since a bad block costs its whole epoch. [Since mended](a-bad-block-took-its-whole-epoch.md) |

The fixes' tests are `a_damaged_header_in_the_manifest_costs_no_table_file`, those in `manifest.rs`, and `a_row_log_is_kept_until_a_peer_has_read_its_own`.
The last at first failed with the fix too: the stories' topology listed no storage nodes, so no hole was ever filled.

By reading only: a manifest whose end is cut off or zeroed still passes for a torn one, and so for an old disk. That is left: the store then catches up as any old disk does, and rows are lost only if both peers lose them too.
A note of the manifest's length would tell the two apart, but a copy of a live directory could then be set aside for nothing. A read that fails with `EIO` stops the process, and is not repaired.
No repair lasted long enough to show what it costs that compaction is off.

`a_bad_block_costs_only_the_rows_of_its_file` now expects twice the file's rows and four more. That is what the design copies: the file's one block with two rows on each side, and then the file.
It is still an exact count, and the test now also demands that the file is gone.

## A third reading

46e55e7f was read and not run, and no way to lose data was found. If a crash leaves the manifest's last record at full length but partly zeros, that counts as damage: the store is set aside, and not deleted.
`World::add_slot` only adds the ranges' replicas to the topology's nodes, as a real topology has them, and changes no assertion.
