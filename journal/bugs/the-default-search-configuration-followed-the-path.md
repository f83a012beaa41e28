# The default text search configuration followed the search path

Found by the tester of routines, sequences and text search, a model.

## How it showed

`to_tsvector` took another schema's configuration, or failed in a function with an empty path.

## Cause

The setting kept the name as it was written.

## Fix

`SET` adds the schema. A name that the session's catalog does not have yet stays as it is, as does one that is stored with a role or a database.

## Cost

None.

## Test

`text_search/queries_and_configurations::the_default_search_configuration_outlasts_a_new_search_path`.
