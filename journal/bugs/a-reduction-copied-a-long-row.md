# A reduction copied a long row for each of its parts

## How it showed

Ordering one row of 3 MB by 250 keys took every storage process to 250 times that. Any role could do it.

## Cause

Storage copied a cell for each rank or measure, and counted only the row.

## Fix

A row of over 16 KB is handed back with the wanted columns, as any row may be. The gateway orders it within the statement's limits.

## Tests

`tests/bugs/limits/a_query_of_one_row_cannot_fill_the_storage_processes.py`.

## Attempts to break it

A second engineer, who did not write the fix, used rows just under 16 KB and forty measures, which took storage to 530 MB and a gateway of 512 MB to 742. Now any row is
handed back whose copies would be over 512 bytes and twice its own text: `crates/base/protocol/tests/reductions.rs`.

A third used texts on both sides of each bound with up to 40 ranks or measures, and got the same answers as without a reduction. They also tried groups that begin with a short row
and go on with long ones, 240 ranks of numbers, and 80 sums in each of 40,000 groups. Storage processes that were given 128 MB stayed under 120, and a gateway of 512 MB under 300.

## Cost

Such rows are no longer aggregated or ranked at storage.
