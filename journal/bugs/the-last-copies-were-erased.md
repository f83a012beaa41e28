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
