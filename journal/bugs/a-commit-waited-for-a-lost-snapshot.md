# A commit waited for a snapshot that was lost

## How it showed

In seeds 3200000185 and 3200001953 of the simulator's `migrations`, on d4c74552, a small migration's `COMMIT` had not returned 30 s after the last fault.

## Cause

Its checker had been replaced, so it asked storage to vouch for what it had read. Of the three replicas, two had begun anew after its snapshot, and the third was gone for good.
Each read waited for 6 s and the commit was tried 16 times, while it kept its turns on names.

## Fix

Such a commit now waits for storage for as long as its transaction has taken, and at least 10 s. Then it fails with 40001.

## Tests

- `a_short_migration_does_not_wait_long_for_storage_to_vouch_for_it`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

A second review killed the checkers under a migration, and froze all storage at its commit. After 4 s of that it committed whole. With 22 s it failed with 40001 after 10.2 s,
left neither its column nor its index, and held up no later change of the table.

## Cost

A short load or migration no longer outlasts an outage of storage of up to 100 s that begins at its commit.
