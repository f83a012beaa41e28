# A pipeline was held to answers that nobody had seen

## How it showed

A pipeline that was sent whole got 40001 with no fault, if a rival had changed the answer of one of its statements.

## Cause

A replay had to give the first run's answers, even if those were all still in the gateway's buffer.

## Fix

If an answer differs and none has been sent, `session/replay.rs` takes the output back, and writes it again with the new answers in place of the old.
If a statement now fails, the output ends there. That is not done once a later message has made or closed a named statement or portal, which
that error should have skipped, or if rows were fetched in parts.

## Tests

In `tests/bugs/outcomes`: `a_pipeline_that_has_told_nothing_needs_no_retry`, `a_pipeline_that_has_told_nothing_gets_its_second_answers`.

## Attempts to break it

Only its author has tried, with `scripts/fuzz-outcomes` and `scripts/compare-protocol`.

## Cost

Each statement of a pipeline but the last keeps its formats and two positions.
