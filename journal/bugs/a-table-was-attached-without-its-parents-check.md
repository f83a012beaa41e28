# A table was attached without its parent's check

Found by the tester of SQL, a model.

## How it showed

`ATTACH PARTITION` gave the table the check, where PostgreSQL fails with 42804.

## Cause

An attached table inherited whatever it lacked, as a new partition does.

## Fix

`require_same_checks` rejects it. The importer relied on the old way when the source attached a table that was carried already, so it now adds the missing checks first.

Cost: a migration that relied on it fails, as in PostgreSQL. The changelog says what to do.

## Tests

`partitions/constraints_and_triggers::a_table_that_lacks_its_parents_check_is_not_attached`, `import/a_table_that_got_its_parents_check_is_attached_in_the_target.py`, and the story `tests/stories/schema/judged_definitions.story`.
