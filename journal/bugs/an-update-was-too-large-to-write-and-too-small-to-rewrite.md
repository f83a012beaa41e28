# An update was too large to write, and too small to rewrite

Found by the tester who kept the record, a model.

## How it showed

An `UPDATE` of 2.2 million narrow rows got 53200, and one of 2.8 million worked. Under 128 MB the gap was at 320,000 rows, also for a `DELETE` with an index. With a changed index it ran from 140,000 to 320,000.

## Cause

Only the memory of the gathered rows chose a rewrite. Writing them takes more for each key.

## Fix

Every 4,096 rows, the statement asks whether 256 bytes are left for each key that it would write. Ten sizes of each of five statements then had no gap.

Cost: the estimate errs on the safe side. At 128 MB, an update of 260,000 rows, or a delete of 180,000 with an index, was an ordinary write. It now replaces its table, or gets 54000 if that is over 16 GB. Catching the 53200 would be exact, but it unwinds the whole statement.

## Test

`tests/bugs/schema/an_update_of_two_million_narrow_rows_fits_in_memory.py`
