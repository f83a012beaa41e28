# A backup of short rows took too much memory

Found by a run of the slow set.

## How it showed

A continuous backup took 215 MB for an epoch of 1.5 million short rows, where its test allows 200. Another run took 195 MB.

## Cause

A piece is bounded by its size in the log, but a short row takes several times that once it is unpacked. It was unpacked into a vector that grew by doubling, and then moved into 256 more.

## Fix

The vector has its exact size, and the others hold references. The same test takes 160 MB.

## Test

`feed/a_continuous_backup_passes_an_epoch_larger_than_its_memory.py`, unchanged.
