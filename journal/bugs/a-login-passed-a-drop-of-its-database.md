# A login passed a drop of its database

## How it showed

A gateway that got no answer from a checker let a session into a database whose sessions a `DROP DATABASE` was counting. That might then drop it under the session, as if `WITH (FORCE)`.

## Cause

A login waited at the database's door by a hint, and [an errand goes on without a hint](waiters-kept-their-holder-from-going-on.md) if the checker is full or silent. No commit follows that would notice.

## Fix

The login takes its turn at the door, and fails if it cannot.

## Tests

`a_login_that_cannot_reach_a_checker_does_not_pass_a_drop_of_its_database` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review took the fix out, and the test still passed: the login reached its checker in spite of the lost packets. The test now sends more logins than the checker has room for, and fails without the fix.
A third review read the new test, and found it stricter: a login must be turned away, with 40001.

## Cost

While a checker is out of reach for seconds, a gateway thread's first login to a database may fail with 40001. The first database is spared.
