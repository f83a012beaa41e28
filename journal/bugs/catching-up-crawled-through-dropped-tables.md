# Catching up crawled through dropped tables

## How it showed

In seed 3300000074 of the simulator's `loads`, just before 4533ae3e, a storage node that had been cut off for 3 s was not ready 30 s after the last fault. It had then caught up with 93% of what it had missed.

## Cause

It walks a peer's log of changed keys, a page at a time, and asks for a page only between two large epochs of the live stream. To empty one table or index takes 256 keys, and each counted
as a row of the page. In this seed a page had 16 rows, so each of about 60 dropped tables and indexes took 16 pages.

## Fix

Up to 256 such keys do not count as rows of a page.

## Tests

- `an_emptied_table_fits_in_a_small_answer`, in crates/commit/storage/src/store/gaps.rs

## Attempts to break it

A second review tried to make it skip a key. With four emptied tables among rows, pages of 1 to 512 rows name every key, and none has more rows than its limit.
That is now the test `pages_of_any_size_name_every_key_among_emptied_tables`.

## Cost

With the settings as shipped, a page may have 768 keys where it had 512.
