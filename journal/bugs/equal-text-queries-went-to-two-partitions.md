# Equal text queries went to two partitions

Found by the author of a nearby fix, a model.

## How it showed

In a table that is partitioned by a `tsquery`, `jazz:A` missed the partition for `jazz`. So a unique key admitted both.

## Cause

Rows are routed by their bytes.

## Fix

A new table with such a key is refused with 0A000. To route without the marks would put the rows of old tables in the wrong partitions, and the catalog does not say under which rules a plain key was made. An old table keeps its routing.

## Test

`text_search/queries_and_configurations::equal_text_queries_share_a_partition`.
