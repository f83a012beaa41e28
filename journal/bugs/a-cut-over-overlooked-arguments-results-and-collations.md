# A cut-over overlooked arguments, results and collations

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. The source changed a function's default and result, a column's collation and a key's deferral. The cut-over said nothing, and the target answered by the old ones.

## Cause

The definitions that the comparison reads lacked these.

## Fix

They have them now, and also a routine's kind, an exclusion constraint's operators, and a domain's base type and collation.

## Tests

- `tests/bugs/import/a_cut_over_notices_a_changed_argument_result_or_collation.py`
- `tests/bugs/import/a_cut_over_is_refused_until_the_target_has_each_change.py`
