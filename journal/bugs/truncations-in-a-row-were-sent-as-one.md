# Truncations in a row were sent as one

## How it showed

A transaction ran `TRUNCATE a` twice, or `TRUNCATE a` and then `TRUNCATE b`. A consumer got one change, where PostgreSQL sends two. The rows ended equal.

## Cause

Tables that refer to each other must be truncated together, so the publisher joined all truncations that no other change divided.

## Fix

It joins only those that are adjacent in the trail. A statement notes the definitions that it replaces before its truncations, so those of two statements never are.
Truncations of tables that have no trail are joined as before.

## Tests

`each_truncate_is_sent_as_a_change_of_its_own`, in tests/bugs/feed.

## Attempts to break it

A second review tried a PostgreSQL subscriber with a foreign key: `CASCADE`, `RESTART IDENTITY`, a truncation undone by a savepoint, and an unpublished table between parent and child
that then had a very large write or was dropped. The subscriber was also made to fail twice between the truncations of one transaction.
It followed each time, and `subscribers_end_equal_to_those_of_postgresql` passed.

## Cost

None. The log is as it was.
