# A view was changed past those who wrote through it

## Who found it

The tester of a user's work, a model.

## How it showed

A migration pointed a view at a new table and copied the rows. An order that was written through the view meanwhile committed into the old table.

## Cause

Only the table was guarded and locked, and a change of a view redefined nothing.

## Fix

A view is treated as a table is. A statement guards each view through which it writes or locks, and under PostgreSQL's READ COMMITTED it takes the view's lock. A change of the view takes that lock, touches the guard, and requires what its transaction reads of the table below.

## Tries and cost

Views that a write only reads are left out, and so are the tables of a view that cannot be written. Otherwise replacing a report's view would fail transactions that lose nothing.

A commit checks one more key for each such view. A gateway of 0.4.0 neither touches nor checks these guards, so the rule holds once all gateways are upgraded.

## Test

`tests/stories/locks/table_locks.story::a_migration_that_switches_a_view_loses_no_write_through_it`. In `crates/sql/session/tests/snapshot_moves.rs`, `a_change_of_a_view_meets_those_who_write_through_it`.
