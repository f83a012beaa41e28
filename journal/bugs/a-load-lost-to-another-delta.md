# A load lost to another delta

## How it showed

A transaction with staged rows that also added to a hot counter could never commit beside a sale.

## Cause

It caught up with the present without having its reads validated, which makes every delta exclusive.

## Fix

It first tries with its reads validated, as an ordinary commit does.

## Tests

- `the_delta_of_a_load_passes_those_of_others`, in crates/sql/session/tests/loads.rs
- tests/stories/schema/altered_tables.story::a_large_transaction_that_adds_to_a_hot_counter_commits

## Attempts to break it

A second review had a rival add to the counter, use it up, set it, delete it and truncate its table, at two levels of isolation, and tried a write skew beside the delta.
Only the first let the load commit, and its sum was right.

## Cost

One more question to the checkers if a read is stale.
