# The row log of a long row was never copied

## How it showed

In the recorder's `copies` (seed 165815660), a replaced machine's store was still catching up after 90 s, and stayed so until the load stopped.

## Cause

Our guesses were wrong: that the sequencer does not throttle for a replica that is copying, and that flushes have too low a priority. Once the recorder kept what `status` said, it showed a store that had all its rows within ten seconds, and no lag.
It was waiting for the row log. A change of a row of 40 MB is one page of 80 MB, and the log's copier gave each page a fixed second. It threw the late answer away and asked the next peer, so each second another 80 MB were read and sent.
The copier of rows [had been mended](a-long-row-was-never-copied.md) for just this, and the readers of slots too.

## Fix

The limit doubles whenever a page is late, and stays at twice the slowest page's time until the copy has ended. Routers had [the same kind of fault](../losing-a-region.md#regions-as-zones) between regions.

## Tests

`tests/bugs/feed/a_new_store_gets_the_row_log_of_a_very_long_row.py`.
