# `tsvector_update_trigger` joined its columns before it parsed them

Found by the tester of routines, sequences and text search, a model.

## How it showed

Markup in one column hid the next one's words. After a rename of a column, updates kept the old vector.

## Cause

It ran as a generated routine with `concat_ws`, and only if a column with one of its names was set.

## Fix

It is now Rust, which finds every column first, and parses each by itself. A trigger from before version 9 may still have a column that is no text, or a configuration without a schema.

## Cost

None.

## Test

`text_search/queries_and_configurations::the_vector_trigger_reads_each_of_its_columns`.
