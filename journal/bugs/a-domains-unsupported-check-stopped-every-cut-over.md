# A domain's unsupported check stopped every cut-over

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. Once a domain had got a check that the target refuses, even `--skip-unsupported` did not help. 0.4.0 cut over.

## Cause

The checks were part of the domain's definition, so a new one counted as a change, which no flag overrides.

## Fix

A domain's checks and its default are objects of their own, as a table's are.

## Tests

- `tests/bugs/import/a_cut_over_skips_a_domains_new_unsupported_check.py`
- `tests/bugs/import/a_cut_over_is_refused_until_the_target_has_each_change.py`
