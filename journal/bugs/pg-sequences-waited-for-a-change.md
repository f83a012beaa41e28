# pg_sequences waited for a change

## How it showed

On 81e88ee3 a query of `pg_sequences.last_value` waited without limit for an open `ALTER SEQUENCE`. A monitor would have stood still for as long as a migration.

## Cause

PostgreSQL waits there, and a test asked for the same. But [a plain query never waits](../../docs/read-committed.md) here, not even for a change of its own table, and [a read has 2 s](../../docs/promises.md). So that test was wrong.

## Fix

The wait is taken out. The view shows what has been committed, and a transaction's own change.

## Tests

`tests/stories/sequences/sequences.story::pg_sequences_waits_for_no_open_change`. It replaces the two tests that asked for the wait, and demands the exact value beside a change, within it, and after its commit or rollback.

## Attempts to break it

A second review checked the replacement. The documents of 95cb781 already said that a plain query never waits. The first test had no other case left, and those that it once had are in
`sequences/sequences::a_failing_constant_draws_no_number_and_temporary_sequences_are_private`. The second one's other cases asked only that some readers do not wait.

## Cost

None. The code is again that of eaac8eb4.
