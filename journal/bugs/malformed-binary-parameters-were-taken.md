# Malformed binary parameters were taken

Found by a tester, a model.

## How it showed

An array with unknown flags, a numeric with an impossible scale and an overlong name were accepted.

## Cause

`parse_binary` did not look.

## Fix

They get PostgreSQL's errors.

Two cases of `queries/malformed_parameters_are_rejected_as_in_postgresql.py` were left: an unused parameter, and `$1 IS NULL OR x = $1`. Their answers are right, and programs that work in 0.4.0 may well have the second.

## Test

`malformed_binary_values_are_rejected` in the tests of `types`.
