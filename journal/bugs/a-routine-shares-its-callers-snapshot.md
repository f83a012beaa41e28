# At READ COMMITTED a routine kept its caller's snapshot

## How it showed

A loop that waited for a flag never ended. A routine or trigger that had waited for a lock missed its holder's commit, and stored or raised something wrong. Others failed with 40001 and no rival.

## Cause

In place of fresh snapshots, a statement was run once more whenever a routine had taken a new lock. That missed errors, plain updates and triggers, and never ended if a handler gave the lock back.

## Fix

Each statement of a volatile routine takes a snapshot, and afterwards the transaction goes back to its caller's. Writes keep their own snapshots as their bases, so the commit is as it was.
A caller that wants a row which its routine has locked asks whether it changed in between. A lone update of a counter stays at READ COMMITTED if it can run a routine.

## Tests

`each_statement_of_a_routine_is_fresh_and_its_caller_keeps_its_snapshot` and the two after it in `crates/sql/session/tests/lock_holders.rs`, and seven reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, had rivals commit while routines and triggers slept, which then wrote, locked or indexed the same rows as their callers. No update was lost.
A change of schema meanwhile [gave 40001](a-routine-outruns-its-catalog.md).

## Cost

Under PostgreSQL's READ COMMITTED, a round trip for each statement of a volatile routine or trigger.
