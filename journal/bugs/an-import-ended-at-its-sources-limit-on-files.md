# An import ended at its source's limit on files

## Who found it

The tester of the last fixes, a model. A fix of that day had caused it.

## How it showed

After a clean restart of a source with a `temp_file_limit`, the importer ended with 53400, and so did every later run.

## Cause

To learn whether [the source has gone back](an-import-missed-that-its-source-went-back.md), the importer peeks at its slot. PostgreSQL first puts all that it decodes into a temporary file.

## Fix

If the source lacks room for that, the importer goes on, and the cut-over compares every table. Should such a source also have gone back, the target's rows are wrong until then.

## Test

`tests/bugs/import/an_import_outlasts_a_restart_of_a_source_that_limits_temporary_files.py`.
