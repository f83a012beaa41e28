# A refresh compared only sixteen rows

## Who found it

The tester of the commit path, a model.

## How it showed

A writer got 40001 once 17 rows that it had read had changed in other columns.

## Cause

`MOST_COMPARED` bounded the round trips by a count.

## Fix

After 16 rows, the time limit of a read bounds them instead.

## Tries and cost

Each row still costs two round trips, so some thousands of changed rows give 40001.

## Test

`tests/stories/isolation/snapshots.story::a_snapshot_moves_past_any_number_of_harmless_changes`.
