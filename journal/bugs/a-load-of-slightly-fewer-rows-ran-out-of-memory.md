# A load of slightly fewer rows ran out of memory

## How it showed

An `INSERT … SELECT` of 2.4 million rows of two integers got 53200 if its table had a foreign key or was published. Smaller and larger ones committed. With ten columns the gap was twice as wide.

## Cause

A load was written [in the way for very many rows](some-loads-of-narrow-rows-replaced-their-table.md) only if 384 bytes for each key did not fit.
But such a statement makes its writes in one piece, and so also holds each row's values and parents.

## Fix

`Room` counts those too, each row with its own size.

## Tests

- `tests/bugs/schema/a_load_just_short_of_very_many_rows_fits_in_memory.py`
- `tests/bugs/schema/a_load_that_begins_with_wide_rows_commits_beside_a_writer.py`

## Attempts to break it

We loaded ten sizes into seven kinds of table, with a limit of 64 MB. Of the 70 loads 25 failed before, and one fails still.
That one is too large for an ordinary write, and cannot be staged, since its table is published and has rows.
A second review found two such loads, one of them in a gap between sizes that commit. `tests/bugs/schema/a_load_into_a_published_table_with_rows_fits_in_memory.py` was [fixed later](three-kinds-of-load-were-misjudged.md).

That review also found a new bug. All rows were taken to be as wide as the first ones, so a load of 20 MB that began with wide rows replaced its table, and failed another writer.
That has been mended. Another review tried 15 loads of five shapes beside a writer, with a limit of 64 MB. None fared worse than without the mend.

**Left open then:** a batch was still taken to be as wide as the first rows. So a load that begins with wide ones replaces its table once it has very many rows: from 75,000 at that limit.
On 4f9b8974 that size commits beside the writer, and loads from 80,000 rows get 53200.
`tests/bugs/schema/a_load_of_very_many_rows_that_begins_with_wide_ones_commits_beside_a_writer.py` was [fixed later](three-kinds-of-load-were-misjudged.md).

## Cost

Under PostgreSQL's READ COMMITTED a load stops locking its keys and parents at fewer rows: about two million of two columns, or one million of ten. It then meets a rival at its commit.
