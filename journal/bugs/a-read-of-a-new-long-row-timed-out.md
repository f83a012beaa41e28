# A read of a new long row timed out

## How it showed

With no fault, a read of a row of 60 MB that came straight after its commit failed with 40001. Three seconds later the same read worked.
On saturated processors, [a row of 40 MB](../the-recorders-first-runs.md#on-4f9b8974) also stopped everybody for up to 3 s, and bystanders got 40001 or lost their locks. Nothing was lost, and no answer was wrong.

So does a read straight after a `COPY` of four million integers, which is one commit. Each storage process took 2.9 s of processor time to apply it, on 4f9b8974 too. A load of five million is staged, and can be read at once.

## Cause

Only measured, on eight idle cores and with 70 MB. A read takes 0.5 s once the commit is applied, 0.9 s straight after it, and 1.3 to 1.8 s if the database has a slot.
So the wait for storage seems to use up the read's 2 s. Bystanders wait 0.3 s for the commit alone, and at times 1.4 s beside such a read, perhaps since [its rows are sent several times](a-few-long-rows-made-a-read-long.md#attempts-to-break-it).

## Fix

A commit of over 16 MiB [returns only once storage has applied it](../large-write-sets.md#one-row-of-40-mb). Bystanders had been waiting behind the row in the stream, and it now [travels beside that](../outlines.md).

## Tests

`tests/bugs/limits/a_read_of_a_new_long_row_needs_no_retry.py` and `a_read_after_a_load_of_narrow_rows_needs_no_retry.py`.
