# An empty file was a password

Found by the tester of the operator's tools, a model.

## How it showed

With an empty file `password`, anyone was the superuser, in SQL and at the console.

## Cause

Nothing checked the file's text.

## Fix

The one function that reads it refuses an empty one, so such a machine does not start.

## Test

`tests/bugs/access/an_empty_file_is_no_password.py`

## Cost

An operator who has emptied the file must put some text there again.
