# A delta was applied twice

## How it showed

A rehearsal with the recorder, `--storage-memory 32` and starved cores ended with counters that were one or two too high, and a failed audit.
`verify` showed the same order of commits at all replicas, and different contents. No release has the fault, which came with [the index in memory](../one-index-in-memory.md).

## Cause

An epoch of over 256 KiB is written in several turns. While a slot exists, its row log is committed first, and may fill the write buffer.
If the last flush was still running then, the next turn took the epoch for one that must wait, and looked ahead of it. That writes all its small changes, and the first turn had already written some.
A row that is put twice is the same, but a delta is not.

The simulator could not see it. Its flushes freed the buffer at once, and nearly every epoch of two turns counted as large.

## Fix

An epoch whose rows have been begun is finished, whatever the buffer has. It has 4 MiB at most, or the store would have looked ahead from its start.
Looking ahead now asserts that nothing of the epoch has been written.

## Test

Storage's `a_delta_is_applied_once_wherever_the_buffer_fills_during_a_flush`, and `feed/a_delta_beside_a_long_row_of_a_published_table_is_applied_once.py`.

## Wrong guesses

Four rows of 100 KB in each commit did not show it in two runs of 20 s. The buffer must fill with the *last* part of an epoch's row log, and a row of over 256 KiB makes that part large.
