# An import could not cut over after a detach or an attach

## How it showed

Found by the tester of connectors, a model. The cut-over dropped a detached partition and failed with 42P01, and refused for good once a carried table was attached.

## Cause

It did not tell a table from a partition.

## Fix

`steps/regroup.rs` detaches or creates the former partition in the target, and forgets the former table. Both are copied at the cut-over.

The random comparison then showed a race at seeds 10 and 9: the importer that follows made a partition during the request's trial, which failed with 42P07. REPEATABLE READ did not help, since a change of schema sees the newest catalog. A request that fails now starts again if the target's tables have changed meanwhile. No test forces that race.
Its other early failures were its own. It expected roles without any right, and did not repeat the dropping of a table, or the creation of one that the importer never saw as a partition.

## Tests

- `tests/bugs/import/an_import_cuts_over_after_a_detach_or_an_attach.py`
- `tests/bugs/import/an_import_follows_the_upkeep_of_partitions_that_have_views.py`
- `tests/bugs/import/rights_and_partitions_that_change_at_random_are_imported.py`
