# An upsert went by an unfinished constraint

Found by the tester who recorded clients' requests, a model.

## How it showed

While `ADD CONSTRAINT … UNIQUE` built its index, `ON CONFLICT ON CONSTRAINT` inserted a second row for an old key. The build then failed.

## Cause

An arbiter that was named was not tested for being ready, as one that is inferred is.

## Fix

It is tested. The upsert gets 42704 until the build has ended, as it does before the build.

## Test

`constraints/an_upsert_that_names_an_unfinished_constraint_adds_no_duplicate.py`. `an_unfinished_constraint_is_no_arbiter` forces the race.
