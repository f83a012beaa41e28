# An `http://` endpoint failed without a hint (L26)

Found by the tester of known bugs and leads, a model.

## How it showed

"URL scheme is not allowed".

## Cause

The library's error was passed on.

## Fix

The error and the manual name `AWS_ALLOW_HTTP`. No cost.

## Test

`tests/bugs/backup/a_backup_reaches_an_http_endpoint_or_says_how.py`
