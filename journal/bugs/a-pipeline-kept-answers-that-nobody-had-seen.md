# A pipeline was held to answers that nobody had seen

## How it showed

A pipeline that was sent whole got 40001 with no fault, if a rival had changed the answer of one of its statements.

## Cause

A replay had to give the first run's answers, even if those were all still in the gateway's buffer.

## Fix

If an answer differs and none has been sent, `session/replay.rs` takes the output back, and writes it again with the new answers in place of the old.
If a statement now fails, the output ends there. Each step finds the prepared statements as they were when it first ran, so a Parse or a Close after a step that now fails is undone.
The answers stay if an earlier transaction's cursor `WITH HOLD` is involved, since that would outlast the error.

## Tests

In `tests/bugs/outcomes`: `a_pipeline_that_has_told_nothing_needs_no_retry`, `a_pipeline_that_has_told_nothing_gets_its_second_answers`,
`a_pipeline_that_names_a_statement_needs_no_retry`, `a_pipeline_that_names_a_portal_needs_no_retry`. In `crates/sql/session/tests/outcomes.rs`: `a_replay_finds_each_prepared_statement_as_it_was`.

## Attempts to break it

A second engineer, who did not write the fix, compared the messages of over thirty pipelines with PostgreSQL's: answers that outgrow the buffer, binary rows, Describe, notices, `COPY TO`,
sequences, and errors and timeouts in the second run. No answer was wrong. 40001 remains after a row limit, `PREPARE`, `DECLARE`, an advisory lock, or a `setval` that would now go back. Cancel requests were not tried.

A third found 40001 after any named portal, and after a limit of rows on a statement that returns none, which is how JDBC sends a write. So it was on 95cb781. Both are mended.
What was left [came later](a-second-run-had-no-portals.md).

A fourth tried those two mends with 14 pipelines: portals that are reused, unused, closed, bound twice or run twice, JDBC's batches, savepoints, and an error in the second run.
Thirteen got PostgreSQL's answers, as if the rival had gone first. The longest got 40001, as one of over about 4 KB does with or without names, since the gateway sends its answers before it reads on.
That was [mended later](a-long-pipeline-sent-its-answers-early.md).

## Cost

Each statement of a pipeline but the last keeps its formats and two positions.
