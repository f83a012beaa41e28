# Large epochs were applied too slowly

## How it showed

In seeds 3300000572 and 3500000080 of the simulator's `loads`, just after 4533ae3e, a storage node that had been paused or restarted was still behind 30 s after the last fault.

## Cause

Since 395ae7ce a large epoch is applied over many turns, each of a sixteenth of the size from which it counts as large. The simulator shrinks that size to a few hundred bytes or less,
so a turn applied one change, far less than an ordinary turn does. The settings as shipped are not affected.

## Fix

A turn of a large epoch applies at least 200 bytes.

## Tests

Only the two seeds, in crates/verify/simulator/tests/seeds.rs. Like any seed, they take another path once a role changes.

## Attempts to break it

A second review checked by reading that only the size of a turn has changed. The simulator now parts only epochs of over 200 bytes into turns.
The stories in `crates/commit/storage/tests/stories/large_epochs.rs` have turns of 250 bytes, as before.

## Cost

None with the settings as shipped.
