# COPY took a carriage return for data

## How it showed

A file whose lines ended in one was loaded as no row, or as one.

## Cause

Only a newline ended a line.

## Fix

As in PostgreSQL, the first line decides whether lines end in a bare carriage return, and an unquoted ending of the other kind fails with
22P04.

## Tests

`writes/copy::copy_reads_lines_that_end_in_a_carriage_return` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried 22 files as text and CSV, whole and byte by byte, against PostgreSQL. Those with one
kind of ending agree. Some with mixed endings were loaded and not rejected, one with an extra empty row:
`tests/stories/writes/copy.story::copy_rejects_lines_with_mixed_endings` shows that. The decoder now tells all three kinds apart, and knows which newline it has added itself.

A third compared 62 files as text, CSV and CSV with a header, whole and byte by byte: each pair of endings around plain, empty, quoted and escaped lines. These agree with PostgreSQL.
The end marker `\.` did not, which is [fixed since](copy-took-an-end-marker-with-any-ending.md).
A header whose quote is never closed is rejected, where PostgreSQL loads nothing.

## Cost

None.
