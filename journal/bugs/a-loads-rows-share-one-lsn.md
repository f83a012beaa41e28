# A load's rows share one LSN

## How it showed

A consumer that resumed by LSN in the middle of a bulk load took the rest for done, and lost it.

## Cause

The rows are read from the log only when they are sent, so the decoder did not know how many numbers to keep for them. An epoch with more than four million changes shared numbers too.

## Fix

The transaction's trail counts a load's rows, and each gets a number. A transaction that does not fit in its epoch's numbers still commits there, and its changes begin before.
For a load without a trail, the count is bounded by how long it took.

## Tests

`a_load_of_any_size_has_an_lsn_for_each_row_and_commits_within_its_epoch` in the decoder, and `each_row_of_a_bulk_load_has_its_own_lsn` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, streamed a load of 4.4 million rows between two small transactions. All rows came, no two neighbours shared an LSN, and the commits were in order.

## Cost

The first changes of a transaction of more than four million may have lower LSNs than earlier commits, as in PostgreSQL.
