# A group took in a transaction that could not be run again

## How it showed

At a hot row, a transaction with `COMMIT AND CHAIN`, `COPY FROM` or `DEALLOCATE` got 40001. The tester of transactions, a model, found it in 0.5.0.
Reading the code then showed that a follower whose later Bind failed lost the answers of its earlier statements.

## Cause

Only the first and the last statement were looked at. And any error of a follower took its answers back, although only an Execute's error had it run again.

## Fix

All statements are looked at before the first runs. Before the error of any other message is sent, the follower's statements run again alone.

## Tests

`a_transaction_that_could_not_be_run_again_joins_no_group` and `a_pipeline_gets_its_answers_up_to_the_message_that_fails` in `crates/sql/session/tests/groups.rs`, and `tests/bugs/locks/a_transaction_that_cannot_be_in_a_group_needs_no_retry_at_a_hot_row.py`.

## Cost

A lookup for each statement of a pipeline.
