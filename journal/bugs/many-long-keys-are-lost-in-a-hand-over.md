# Many long keys are lost in a hand-over

## Who found it

The tester of open leads, a model.

## How it showed

Ten transactions held 2,000 rows each, with keys of 1 KB. `scale` lost their locks, and their commits got 40001.

## Cause

By reading: a checker asks for more time to hand its locks over only for single transactions that have very many (`entries_in_bulk`), and counts keys, not bytes.

## Fix

**None yet.**

## Tries and cost

Nothing has been tried. To count all entries by size looks simple, but that grace also delays the replacement of a dead checker, which would have to be measured.

## Test

`tests/bugs/locks/many_row_locks_outlast_a_scale.py`, which is expected to fail.
