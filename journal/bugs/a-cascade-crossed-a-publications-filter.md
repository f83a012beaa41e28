# A cascade crossed a publication's filter

Found by the testers of connectors and of public reports, both models.

## How it showed

`ON UPDATE CASCADE` and `ON DELETE SET NULL` moved rows across a filter on a column outside the identity. The subscriber kept the old rows and lacked the new.

## Cause

Only the planner asked `require_followable`, and a foreign key's action is not planned. The update was then filtered without its old row.

## Fix

An action that changes a row asks too, and fails with 42P10. PostgreSQL refuses even one that finds no child, which would have broken statements that do no harm.
The stream no longer relies on that refusal: it gives every filter the old row. So a filter that is added while an update is uncommitted is applied rightly as well.

## Cost

A stream decodes the old row of each update of a table that has a filter, a column list or a root.

## Test

`feed/a_cascade_takes_a_row_across_a_publications_filter.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
