# USAGE on a schema was asked for at the wrong time

## How it showed

A role could name a closed schema's types, functions and sequences in a new check or default, and in `regclass`. Yet it could not insert
into a table whose owner had named them, or read such a view. It could also replace another's view with the same text, and read bodies in
`information_schema.routines`.

## Cause

The right was tied to using an object. PostgreSQL ties it to naming one, and a draft of stored SQL counted as already named.

## Fix

`Binder::require_nameable` asks for it while a draft is resolved, and so does each conversion of a name to an oid. What stored SQL reaches,
and a sequence that is given by its oid, take only their own privilege. An identity's `SEQUENCE NAME` in another schema, which was ignored,
is refused.

## Tests

`naming_takes_usage_of_the_schema_and_using_takes_only_the_privilege` in `crates/sql/session/tests/roles.rs`. `scripts/compare-rights`.

## Attempts to break it

A second engineer, who did not write the fix, tried `LIKE`, foreign keys, views, defaults of domains and parameters, `USING`, `%TYPE` and
`%ROWTYPE`. The last was allowed, since it looked its name up on its own. It now asks too, with a case in the same test, which only its
author has tried.

## Cost

None.
