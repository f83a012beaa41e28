# An import's check passed over a pattern in the data

## How it showed

A known issue, found by a model that tested the import. A trigger matched names against patterns from a table, one of which the target refuses. The check said nothing, and every insert failed after the cut-over.

## Cause

`ledgerline_check_schema()` tries a function on its constant arguments. It passed in silence over a call whose pattern was none.

## Fix

It lists a routine or a trigger with such a regular expression, template or JSON path as one that only a call can judge, as it does for `EXECUTE`. The import's check names those. It still runs no query, so it does not know whether the data holds a refused pattern.

A later tester, a model, found that this missed `~ ANY` and `~ ALL`, and flags that are no constant. They count now, and each pattern of a constant array is tried. It costs nothing outside that check.

## Tests

- `tests/bugs/import/the_imports_check_names_a_trigger_that_matches_any_of_its_patterns.py`
- `tests/bugs/import/the_imports_check_names_a_trigger_that_fails_on_the_data.py`
