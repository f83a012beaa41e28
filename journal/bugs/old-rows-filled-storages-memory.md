# Old rows filled storage's memory

## How it showed

While there was a slot or a continuous backup, one transaction that deleted more bytes than storage had memory killed all three replicas, and again at each restart. Saving a long snapshot took gigabytes in the same way.

## Cause

A deletion is a few bytes, but the row log keeps the row that it found, and all of an epoch's went into one batch. Saving a snapshot counted its batches in keys.

## Fix

Both are bounded in bytes. The log of a large epoch is committed in parts, ahead of the epoch. Nobody reads the log beyond what has been applied, and a restart deletes what lies there.

## Tests

`crates/commit/storage/tests/stories/long_rows.rs`. In `tests/bugs/limits`, `storage_survives_a_large_delete_while_there_is_a_slot.py`, `deleting_wide_rows_beside_a_slot_stays_within_storages_memory.py` and `saving_a_snapshot_stays_within_storages_memory.py`.

## Attempts to break it

A second engineer, who did not write the fix, killed two or all three replicas 30 to 300 ms after each of four deletes of 58 MB beside a slot. The stream then had each
of the 24,000 deletions once, with its whole old row, in a gateway of 512 MB.

## Cost

None for an epoch that logs less than 256 KB. A larger one still holds up that replica's readers until it is applied.
