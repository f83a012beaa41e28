# A loop did not test a changed row again

## How it showed

Under PostgreSQL's READ COMMITTED, a `FOR` loop over `SKIP LOCKED` left out a free row that had been updated during an earlier round, or else locked all its rows before the first.
A loop whose locking query called a volatile routine, or locked in a subquery, took rows that were inserted while it waited. One that called `nextval` drew no number for a row that it left out.

## Cause

A loop could catch up with a changed row only by reading all of its query again. That cannot be done if the query has effects, and is too dear for each row that other workers change.

## Fix

Such a loop's query stays at its own snapshot. A row that has changed by its turn is locked at a newer one, and is then put through the query alone (`execute/row_in_turn.rs`).
The `nextval` in its outputs is called for a row that is left out, too. Other functions there are not, since they may act on a row that was never locked.

When a routine's statement ends, it gives up any turn that it has waited for and not used. Its caller, at an older snapshot, took that turn as proof that the row was unchanged.

## Tests

In `tests/bugs/locks` and `tests/stories`: `a_loop_with_skip_locked_takes_each_row_in_its_turn.py`, `a_loop_with_skip_locked_of_any_shape_takes_a_changed_row.py`, `waits/routines_and_triggers::a_loop_draws_numbers_for_rows_that_it_leaves_out`,
`waits/joins_and_subqueries::a_waiting_anti_join_or_volatile_loop_keeps_to_its_rows` and `loops_that_lock_in_turn_lose_no_update.py`. [A function in `FROM`](a-loop-left-out-a-row-beside-a-function.md) was mended later.

## Attempts to break it

A second review ran 14 shapes of loop (joins, nested and lateral locks, `WITH`) with four bodies, some with handlers, beside job queues, transfers and counters at two gateways.
That was done in calm, beside changes of schema, and while checkers were killed and scaled. No update was lost, no job was taken twice, and no loop saw half a transfer.
[Two more shapes](a-changed-row-got-new-partners.md) were mended.

## Cost

A loop over `SKIP LOCKED` takes a round trip for each row, where it took one for all, unless its `LIMIT` is within its first batch. A row that has changed or is held takes about five more.
On a busy machine, a loop over 5,000 free rows took 2 s, and one over 5,000 changed rows 6 s. If a row has been given another primary key, the client's statement starts again.
