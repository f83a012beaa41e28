# A silent gateway passed for a user of a database

## How it showed

`DROP DATABASE` of a database that nobody used failed with 55006 while a gateway was frozen. A fault may show only as an error that can be retried.

## Cause

A gateway that does not answer may have sessions in the database, and so gave the same error as one that has.

## Fix

It is 40001 if no session has been found. The database is still not dropped.

## Tests

`tests/bugs/schema/drop_database_beside_a_silent_gateway_fails_retryably.py`. `a_database_that_is_in_use_is_dropped_only_by_force`, in `crates/sql/session/tests/migrations.rs`, had expected the wrong code.

## Attempts to break it

A second review only read it. The changed assertion is as strict: it wants one code, and that the database is still there afterwards. A session that is found still gives 55006.

## Cost

None.
