# An update was too large to write, and too small to rewrite

Found by the tester who kept the record, a model.

## How it showed

An `UPDATE` of 2.2 million narrow rows got 53200, and one of 2.8 million worked. Under 128 MB the gap was at 320,000 rows, also for a `DELETE` with an index. With a changed index it ran from 140,000 to 320,000.

## Cause

Only the memory of the gathered rows chose a rewrite. Writing them takes more for each key.

## Fix

I first chose the rewrite by an estimate, of 256 bytes for each key. That closed every gap. But updates that had fitted now replaced their table, and a tester of the fix showed one that failed beside any writer: `schema/an_update_that_fits_in_memory_commits_beside_a_writer_of_another_row.py`.

Now the statement goes on until it does run out of memory. The estimate only says whether that is for the number of its rows, and then it is run again as a rewrite.

Cost: one more `catch_unwind` for each poll of a statement.

## Test

`tests/bugs/schema/an_update_of_two_million_narrow_rows_fits_in_memory.py`
