# A cut-over took the operator's word for a change of schema

## How it showed

Found by the fixer of the import, a model, by reading. With `--accept-schema-changes`, which every new partition needs, the target opened with a view that the source had narrowed, or without a new unique index.

## Cause

Only the names of tables and columns were compared.

## Fix

`catalogs.rs` compares relations, columns, defaults, indexes, checks, keys, triggers' states, policies, routines, types and labels before the source is closed. The two sides print views differently, so equal text cannot be required. Both catalogs are recorded at the start, and what has changed in the source must have changed in the target. If both have changed and print differently, that is only named.

The first version also refused an index that only the target still had. That failed `a_source_stays_updatable_when_a_table_loses_its_identity.py` and `an_import_holds_up_no_migration_of_its_source.py`. Such an index gives nobody more, so it is only named. The new test at first expected no remark at all, wrongly, since its views print differently.

## Tests

- `tests/bugs/import/a_cut_over_takes_nobodys_word_for_a_change_of_schema.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants

## Cost

A table in the import's state. An import that 0.4.0 began has none, so its differences are only named.
