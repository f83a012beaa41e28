# A sequence with CACHE 1 did not rise in time

## How it showed

Once the sequence was busy, a later `nextval` at another gateway gave a smaller number.

## Cause

Each thread took a block, whatever the sequence said.

## Fix

If it says `CACHE 1`, a call gets a number only from a block whose taking began after the call did (`execute/sequence/order.rs`). The calls that
wait on one thread share a commit. A statement that draws more than 64 numbers itself counts as one long call, so a load still takes blocks.

## Tests

In `crates/sql/session/tests/sequences.rs`: `a_sequence_that_says_cache_1_rises_in_time`.
In `tests/bugs/outcomes`: `a_sequence_with_cache_1_rises_in_time`.

## Attempts to break it

A second engineer, who did not write the fix, drew in turn at two gateways, in an open transaction and by a cursor: from an identity, after a restart, after a load, and after a busy
sequence had been altered to `CACHE 1`. The numbers always rose.

## Cost

Each `nextval` of such a sequence waits for a commit on one hot row: 3.6 ms where it was 0.4, for one client on a crowded machine. `pg_dump` writes `CACHE 1` for every sequence that has no other, so this goes for all that are
restored or imported from a dump, until they are altered to a larger `CACHE`. The stored sequence has one more field. Those of earlier backups keep their blocks.
