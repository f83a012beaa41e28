# A loop over a write could commit

## Who found it

The tester of clients, a model.

## How it showed

The first round's COMMIT deleted a whole queue, and a later failure lost its jobs.

## Cause

COMMIT did not ask what an enclosing loop's query does.

## Fix

The loop turns the end of a transaction into 55000.

## Test

`tests/stories/routines/loops_and_handlers.story::a_loop_over_a_write_cannot_end_its_transaction`.
