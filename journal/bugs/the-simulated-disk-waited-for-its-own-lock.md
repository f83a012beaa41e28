# The simulated disk waited for its own lock

## How it showed

`simulator 771660004` was still running after 300 s, and used no processor time. It was the fifth storm that was tried after wide rows were left out of the history.

## Cause

A scan at an old snapshot now takes a wide row from the engine's later snapshot while it visits a row of the earlier one. The engine in memory held the disk's one mutex throughout a scan, so the lookup waited for ever. Only tests and the simulator use that engine.

## Fix

A scan locks the disk to find each row, and not while that is visited. The same reads are slow or damaged as before, so seeds keep their paths.

## Tests

`a_scan_of_the_past_takes_a_wide_row_from_the_engine_between_older_ones`, in storage's `index/tests.rs`.
