# Another session's temporary sequence could be moved by its oid

## How it showed

`nextval` and `setval` of such an oid worked, for a role with the privilege. A tester, a model, noted it in 0.5.0.

## Cause

Only names were kept from reaching another session's temporary schema.

## Fix

The functions of sequences refuse it with 0A000, and `pg_sequence_last_value` gives NULL, as in PostgreSQL.

## Tests

The story `another_sessions_temporary_sequence_cannot_be_used_by_its_oid`.

## Cost

A lookup of the sequence's schema for each call.

## A failed run

The fix at first gave that NULL before it had checked the privilege, where PostgreSQL gives 42501. `scripts/compare-rights` found that in the full suite.
