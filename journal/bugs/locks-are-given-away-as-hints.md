# The gateway gave locks away as if they were hints

## How it showed

With no fault, a lock went to a rival after a caught exception, after `ROLLBACK TO`, or to break a cycle of waits. `FOR UPDATE` in a handler could return a row with no lock at all. The other way round, the gateway's own lock for a contested query, or for a row that had not matched, made others skip the row or deadlock.

## Cause

Locks began as hints, which any code could drop. Some were later marked as promised, and each place that dropped locks had its own idea of which to spare.

## Fix

Each place has a standing: lock, hint, or provisional until its statement relies on it. A lock goes only at the end, or by a rollback to a savepoint from before its grant.
A shared lock that goes so no longer binds the commit to its row. A turn that was asked for ahead goes with its place. A checker knows a query's hint as such, and lets `NOWAIT` and `SKIP LOCKED` pass it.

## Tests

`a_caught_exception_gives_back_only_the_locks_of_its_block`, `no_lock_is_given_away_to_break_a_cycle`, `a_plain_query_makes_nobody_skip_its_row` and three more in `crates/sql/session/tests/lock_holders.rs`, five reproductions in `tests/bugs/locks`, and two mutants.

## Attempts to break it

A second engineer, who did not write the fix, ran about 500 random transactions of locking statements, savepoints and exception blocks beside PostgreSQL 15, and compared after each statement what a rival could lock.
None held less than in PostgreSQL. A routine that was run again [held more](a-second-run-keeps-its-locks.md).

## Cost

A cycle through a delta and a lock now takes about half a second to end in 40001. To write a row after a contested query takes one round trip more.
