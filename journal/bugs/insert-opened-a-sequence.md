# INSERT on a table opened its sequences

## How it showed

A role used up a table's ids with `nextval`, after `REVOKE ALL` on the sequence.

## Cause

The privilege was waived for anybody who could insert into the table.

## Fix

As in PostgreSQL, it is waived only for the default of an identity column.

## Tests

`only_an_identity_column_draws_without_a_privilege` in `crates/sql/session/tests/roles.rs`.
`tests/stories/privileges/owners_and_grants.story::drawing_from_a_sequence_takes_its_privilege`.

## Attempts to break it

A second engineer, who did not write the fix, tried `nextval` with the table's oid as a second argument, `LIKE … INCLUDING ALL`, a sequence
that is owned by another's column, and another session's temporary sequence by its oid. It held.

## Cost

A role that inserts into a `serial` column of another role now needs `USAGE` on the sequence. One that relied on the old rule must be
granted that.
