# A cut-over overlooked the keys of a view's JSON

Found by a tester of fixes, a model.

## How it showed

Two aliases of a subquery were swapped in the source, and the target went on giving the net price as the gross one.

## Cause

Aliases were struck from both trees as meaning nothing.

## Fix

They stay in a tree that uses a whole row. No cost to the database.

## Test

`tests/bugs/import/a_cut_over_notices_other_keys_of_a_views_json.py`

The next tester showed that I had kept tables' names too, which refused a sound renaming, and had missed functions that return `record`: `import/a_cut_over_takes_a_renaming_below_a_view_of_whole_rows.py` and `import/a_cut_over_notices_other_fields_of_a_functions_record.py`.
