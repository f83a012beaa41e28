# A failed start logged no JSON

Found by the tester of the operator's tools, a model.

## How it showed

With `LEDGERLINE_LOG_FORMAT=json`, a process that could not start said why in plain text.

## Cause

`main` printed a command's error by itself.

## Fix

In that format the error goes to the log.

## Test

`tests/bugs/access/a_process_that_cannot_start_logs_json.py`

## Cost

None.
