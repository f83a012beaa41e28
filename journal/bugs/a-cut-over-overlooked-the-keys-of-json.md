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
