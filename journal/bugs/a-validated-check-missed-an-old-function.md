# A validated check missed a writer that had its old function

Found by the tester of schema changes, a model.

## How it showed

A migration made the function of a `NOT VALID` check stricter, and validated the check. An older transaction then committed a row that broke it.

## Cause

A validation disturbs no writer, since each is taken to uphold the check. But a writer computes it with the function of its own catalog.

## Fix

A change of anything that an unvalidated check looks up redefines its table, so the writers in flight get 40001. A scan in batches also starts again if the check's routines change under it.

## Test

`schema/validation_beside_writers::a_validated_check_holds_for_a_writer_that_had_its_old_function`.
