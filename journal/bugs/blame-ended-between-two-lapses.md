# Blame ended between two lapses

## How it showed

In a test of the sequencer, with a short probation such as the simulator chooses. A checker [behind a cut link](a-machine-that-lost-packets-stopped-commits.md) was no longer blamed when its next ping lapsed.
So it could be seated and unseated again and again, and each time attempts would go void. The settings as shipped are not affected.

## Cause

The blame lasted for `checker_probation`, which may be shorter than the 250 ms between two lapses.

## Fix

It lasts at least a second, which is as long as a lapse is remembered.

## Tests

`blame_lasts_from_one_lapse_to_the_next_however_short_the_probation` in `crates/commit/sequencer/src/paths.rs`.

## Attempts to break it

A second review checked by reading that longer blame cannot leave a seat empty: if all fit checkers are blamed, they keep their seats.

## Cost

None with the settings as shipped.
