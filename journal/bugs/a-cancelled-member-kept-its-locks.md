# A cancelled member of a group was answered before its locks were free

## How it showed

`SKIP LOCKED` passed over a job for up to 250 ms after its holder had been told 57014. The tester of transactions, a model, found it in 0.5.0.

## Cause

The member's locks were in the baton, with a follower that went on running.

## Fix

A broken group stops its running follower. Members hear of any failure only once the baton has been dropped, and their sessions then wait until the releases have been read.

## Tests

`a_member_that_is_cancelled_is_answered_at_once_and_with_its_locks_free` in `crates/sql/session/tests/groups.rs`, and `tests/bugs/locks/a_cancelled_member_of_a_group_is_answered_once_its_locks_are_free.py`.

## Cost

The cancel is answered a round trip later, as any other holder's is.
