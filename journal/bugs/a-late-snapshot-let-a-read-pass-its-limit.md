# A late snapshot let a read pass its limit

## How it showed

In `simulator -s zones`, seed 110, a read had no answer for 2.03 s while two zones were away. Two seconds are promised. No answer was wrong.

## Cause

A statement at a tentative snapshot got its fresh one after 1.93 s. It then waited 100 ms for a silent checker to confirm what it had read, and that wait was neither bounded by the read's limit nor counted against it.

## Fix

It takes at most half of the time that is left, and counts.

## Tests

That seed, which is among those of `crates/verify/simulator/tests/seeds.rs`. It goes the same way only while the protocol's messages do.
