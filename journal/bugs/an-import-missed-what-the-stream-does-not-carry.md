# An import missed the rows that the stream does not carry

## How it showed

A table that was replaced kept its old rows in the target. A column that was added on both sides had other values on each.

## Cause

Only the text of the schema was watched. A rewrite, a new table or a change of partitions brings or takes rows without a word in the stream.

## Fix

Each table has a fingerprint from just before its snapshot: its oid, files, columns, partitions, identity and place in the publication. A table whose fingerprint has changed is always compared while the source is closed, and copied again if it differs. So is one that was added, or whose changes could no longer be followed. The stream's tables are matched by oid as well as by name.

## Tests

In `tests/bugs/import`: `cut_over_notices_a_table_that_was_replaced.py`, `a_new_column_has_the_sources_values_after_the_cut_over.py`, `an_altered_source_is_cut_over_with_all_its_rows.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried `--no-compare` after a function had been replaced for a while, which [went wrong](no-
compare-trusted-generated-columns.md) and is fixed. A renamed table shows old rows until the cut-over: see
`a_table_that_is_set_aside_shows_no_old_rows.py`.

## Cost

Such a table is copied while writes are stopped. Until then, one that is no longer followed shows its old rows.
