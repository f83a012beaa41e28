# A huge page was sent again and again

## How it showed

On a crowded machine, a scan of three rows of 64 MiB failed with 40001 after eight seconds.

## Cause

A gateway asks again for an answer that is slow on its way, and storage ignores that for a while if the answer was huge. But it kept that note only for short reads.
The page of a long or a bulk scan was read and sent anew for each repeat, and each copy delayed the first.

## Fix

Every page is noted.

## Tests

`a_bulk_page_with_a_huge_row_is_not_sent_again_while_it_travels` in `crates/commit/storage/tests/stories/long_rows.rs`, and `tests/bugs/limits/rows_of_the_largest_size_go_through_their_whole_life.py`, which found it.

## Attempts to break it

A second review only read the fix, and found nothing: both ends of a long scan note the page, the notes are bounded in number, and each lapses by itself.

## Cost

If such a page is lost with its connection, another replica has to send it, or the same one two seconds later.
