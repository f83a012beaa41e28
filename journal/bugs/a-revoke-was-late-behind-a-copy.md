# A REVOKE was late for the statement behind a COPY

## How it showed

A client sent the end of a COPY's data and its next statement together, after a `REVOKE` had been acknowledged at another gateway. One time
in ten the statement still had the right.

## Cause

A session asked for the present only after it had waited for a statement. A COPY waits for its client too, and reads ahead.

## Fix

However a `COPY FROM` ends, the transaction's next statement asks for the present.

## Tests

`a_revoke_during_a_copy_counts_for_the_statement_behind_it` in `crates/sql/session/tests/roles.rs`.
`tests/bugs/access/a_revoke_during_a_copy_counts_for_the_next_statement.py`.

## Attempts to break it

A second review tried eleven variants, 20 times each, with the gateway paused while a privilege or a membership was revoked: three isolation levels, autocommit,
a COPY that was aborted or had bad data, the extended protocol, a prepared statement, a `SET` or `COMMIT AND CHAIN` in between, and both statements in one message.
Every read was denied. The variants were not run without the fix.

## Cost

For every role but the founder, a statement that is sent together with a COPY before it takes one more round trip.
