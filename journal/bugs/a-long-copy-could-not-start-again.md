# A long COPY could not start again

## Who found it

The fixer of transactions, a model, had left it as the limit of [an earlier fix](a-copy-failed-for-a-row-that-its-trigger-waited-for.md).

## How it showed

A lone `COPY FROM` of 20 MB got 40001 if its trigger updated a row that had changed meanwhile. 0.4.0 gives that error at any length, and PostgreSQL at none.

## Cause

The statement has to run again, and only 16 MiB of its data were kept for that, or an eighth of its memory.

## Fix

Whenever that much is in memory, it moves to a temporary file (`copy/input.rs`). That also serves a `COPY` that [meets a change of a partition](a-copy-fails-after-a-partitions-change.md).

## Tries and cost

Nothing else was built. A higher bound would take memory from loads that succeed today.

A long `COPY` that runs routines now writes its data once to the gateway's disk. So does one into partitions at PostgreSQL's READ COMMITTED.
If `temp_file_limit` or the disk leaves no room, the file is dropped and the `COPY` goes on. It then gets 40001 only where it did before.
A conflict that takes a new transaction to mend is still [the client's to retry](../../docs/isolation.md#what-the-gateway-retries-for-you), at any length.

By hand, second runs of up to 150 MB stored each row once: with triggers before and after the row, in a savepoint, with a small limit on memory, and beside a partition's new index.

## Test

`tests/bugs/isolation/a_long_copy_whose_trigger_updates_a_changed_row_goes_on.py`
