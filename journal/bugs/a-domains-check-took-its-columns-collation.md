# A domain's check took its column's collation

Found by the tester of SQL, a model.

## How it showed

`CHECK (VALUE = lower(VALUE))` admitted `Émile` in a column with `COLLATE "C"`. A cast went by the domain's own `COLLATE`.

## Cause

The check was bound over the column, or over the domain's declaration. PostgreSQL gives `VALUE` the collation of the base type.

## Fix

`check_of_domain` does so for casts and for tables' copies alike. A check from before cluster version 9 keeps its meaning, since stored rows have passed it.

## Test

`domains/checks_and_casts::a_domains_check_ignores_its_columns_collation`, and the story `tests/stories/collations/collations_in_stored_sql.story`.
