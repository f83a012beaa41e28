# A portal saw what was written after its Bind

## How it showed

A driver opened a cursor, emptied the table, and then fetched no rows.

## Cause

A portal's query started at its first Execute.

## Fix

Before a transaction writes, its bound queries are started and run ahead, as paused ones are. Such a transaction is not replayed. A query that
locks rows or has an effect still starts at its Execute.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_portal_does_not_see_what_is_written_after_its_bind`.
In `tests/bugs/outcomes`: `a_portal_does_not_see_later_writes`.
`a_portal_that_must_wait_for_its_execute_sees_no_later_write`, in the first of these.
`a_bound_query_with_locks_or_effects_runs_after_a_write`, in the second, and `tests/stories/volatile_functions/overtaken.story`.

## Attempts to break it

A second engineer, who did not write the fix, found that a query still saw later writes if it locked rows, notified, took an advisory lock, called a function that was
not declared stable, or had `random()` beside a stable one. And one with `nextval` was now refused after any write at all.

A query with locks or effects now always waits for its Execute. At first it was then refused if what it reads had been written since its Bind, which took away
what had worked. Now it reads through a `transaction::Past`, which takes from the log of undos what later writes have replaced. A statement whose own
routines write reads in the same way, where it used to read ahead or be refused.
A third tried that beside deltas, changed keys, subtransactions that roll back, a load and stable functions, and found only
[a loop over the system's tables](a-routines-query-made-the-wrong-rows.md). They also read the checks that changed with it, and each is stricter.
The test of portals wants exact rows where it wanted a refusal. Its `nextval` became `nextval > 0` in a case that had never shown the number.
The refusal that left `tests/stories/differences/own_differences.story` is in `tests/stories/volatile_functions/overtaken.story` with PostgreSQL's answer, and `scripts/compare-protocol` lost an excuse and gained none.

## Cost

The rows that are run ahead are held in memory, and so are the keys that are written while a query reads through a past. A query with locks or effects is
still refused after a load, or a change of one of its tables.
