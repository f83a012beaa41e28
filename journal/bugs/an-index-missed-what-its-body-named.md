# An index missed a concurrent change of what its function used

Found by the tester of schema changes, a model.

## How it showed

An index was made on a PL/pgSQL function while another transaction replaced a function that this calls, or changed a text search configuration that a body names. Both committed, and the index disagreed with its table for good.

## Cause

The names that an index relies on came from a search of the text of SQL bodies.

## Fix

They come from binding it. See [dependencies from the binding](../dependencies-from-the-binding.md). Each change of schema binds such expressions once more.

## Test

`indexes/what_an_index_follows::an_index_follows_what_its_body_names_when_that_changes_at_the_same_time`.
