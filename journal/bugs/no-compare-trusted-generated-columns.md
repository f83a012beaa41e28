# `--no-compare` trusted generated columns

## How it showed

A cut-over went through with other values in a generated column, whose function had been replaced for a while in the source.

## Cause

Only tables with another fingerprint were compared, but the stream never carries a generated column.

## Fix

A table that has one is always compared at the cut-over.

## Tests

`tests/bugs/import/no_compare_trusts_the_stream_only_for_what_it_carries.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a partitioned table with such a column. The cut-over was called off.

## Cost

With `--no-compare`, the pause is longer by the reading of such tables.
