# A stage's buffer ignored the memory limit

Found by the tester who kept the record, a model.

## How it showed

With a limit of 80 MB, a load of 50 MB got 53200.

## Cause

The buffer took 32 MiB whatever was left.

## Fix

It takes an eighth of what is left at most. Under the default limit that is the same size.

## Test

`tests/bugs/schema/a_load_is_staged_under_a_memory_limit_of_80_mb.py`
