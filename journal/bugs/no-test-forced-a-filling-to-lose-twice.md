# No test made an index's filling meet a second writer

Found by the run of the mutants, and traced by the fixer of changes of schema, a model.

## How it showed

The mutant "a filling does not require the entries that it loads" survived.

## Cause

The system was right, and the test too weak. A batch relies on that rule only after one has lost to a writer, and the rule matters only if another writer then commits between the batch's snapshot and its commit.
The mutant's test was written to show that [no writer fails](the-filling-of-an-index-failed-its-writers.md), and left those two races to chance.

## Fix

A new test holds the build at each moment, fails its batch with one update, and commits a second 0 to 11 ms later. With the rule taken out, the simulator reports a lost update.

## Test

`a_batch_that_has_lost_once_leaves_no_stale_entry` in `crates/sql/session/tests/online_builds.rs`. The older test stays.
