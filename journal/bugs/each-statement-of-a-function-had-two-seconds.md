# Each statement of a function had two seconds

## Who found it

The tester of the promises, a model.

## How it showed

At PostgreSQL's READ COMMITTED, a query whose function read four rows waited for over 10 s while the sequencer and storage stalled in turn.

## Cause

Each fresh snapshot forgot what the statement had waited so far, as did the step that takes its table locks. The first fix missed that, and still took 3.5 s. By reading, the rollback for an exception's handler forgot it too, at every level.

## Fix

A short read keeps its account through all three. Of its snapshots, the latest counts, and each that took 250 ms or more.

## Tries and cost

To count every snapshot would fail a loop of 40 statements between regions with no fault, so that was not built. Many waits for snapshots of under 250 ms each could therefore [still add up](short-waits-for-snapshots-did-not-add-up.md) to over 2 s.
After 1,000 snapshots a statement is long. A short one now gets 40001 where it was answered late.

## Test

`tests/bugs/outcomes/a_query_of_a_function_waits_two_seconds_at_read_committed.py`
