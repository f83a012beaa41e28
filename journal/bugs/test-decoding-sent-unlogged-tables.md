# test_decoding sent unlogged tables

Found by the tester of open leads, a model.

## How it showed

A `test_decoding` slot sent the rows of unlogged tables, and each refresh of a materialized view.

## Cause

Only publications left these out.

## Fix

Both plugins ask `Table::is_sent`.

## Test

`feed/test_decoding_sends_no_unlogged_table_and_no_refresh.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
