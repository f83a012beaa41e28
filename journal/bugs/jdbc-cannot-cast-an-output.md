# JDBC cannot cast an output

**This bug is open.**

## Who found it

The tester of the last fixes, a model. It is no regression.

## How it showed

`call p(?, ?::int)` with a registered output gets 42846, where PostgreSQL answers.

## Cause

The driver sends an output as a parameter of type `void`, which is [recognised](jdbc-could-not-call-a-routine-with-an-output.md) only where it stands bare.

## Fix

None was tried. Leave the cast out.

## Test

`tests/bugs/queries/jdbc_calls_a_procedure_with_a_cast_output.py` is expected to fail.
