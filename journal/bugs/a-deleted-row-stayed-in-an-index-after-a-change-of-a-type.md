# A deleted row stayed in an index after a change of a type

Found by the tester of SQL, a model.

## How it showed

An index's function called `enum_range`, or filled a row type. After `ADD VALUE`, or a change of that row type, a deleted row was still found, and its unique key stayed taken.

## Cause

A delete computes the key again. Only a renamed label counted as a change of what an index computes.

## Fix

`is_redefined` also takes changed fields, at any depth, and an added label where a step lists the labels. The index is then filled again. A variant showed that a renamed label was also missed within an anonymous record, as in `ROW($1, 1)::text`.

Cost: such a change now scans the table.

## Test

`indexes/expressions_and_rebuilds::a_deleted_row_leaves_an_index_whose_function_names_a_changed_type`, and the story `tests/stories/indexes/indexes_of_changed_types.story`, which has a mutant.
