# Two changes altered an index between them

Found by a developer, a model, while looking for the same mistake elsewhere.

## How it showed

One transaction had a function call another of the same meaning, so no index was rebuilt. A second replaced that other function, which no index used in its catalog. Both committed.

## Cause

Only a change of the table itself mentioned the names that its indexes use.

## Fix

So does a change of any of those names. See [dependencies from the binding](../dependencies-from-the-binding.md). Two concurrent changes of what one index uses now conflict.

## Test

`indexes/what_an_index_follows::two_changes_cannot_alter_an_index_between_them`.
