# A cut-over refused a change that both sides had made

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. After the same `ALTER COLUMN … TYPE` or `ADD COLUMN` on both sides, the cut-over was refused whatever its flags. 0.4.0 cut over.

## Cause

PostgreSQL then prints checks and indexes with other casts, and views with longer lists of aliases. The comparison took that for a change.

## Fix

The record also has what stays the same in those cases. For a view, that is its stored tree and the names of what it reads. The tree alone was the first attempt, and would overlook columns that swap names. For a check or an index, it is the text without casts, which counts only if both sides have changed one of its columns. Such an object is listed, and stops nothing.

The cost: a change of nothing but a cast, beside a change of that column, is listed and not refused. Having the source plan the target's text would tell them apart, but would run its users' functions as the importer.

## Tests

- `tests/bugs/import/a_cut_over_takes_a_change_that_both_sides_have_made.py`
- `tests/bugs/import/a_cut_over_is_refused_until_the_target_has_each_change.py`
