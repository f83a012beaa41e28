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
`a_portal_that_must_wait_for_its_execute_is_refused_only_if_it_would_see_a_later_write`, in the first of these.

## Attempts to break it

A second engineer, who did not write the fix, found that a query still saw later writes if it locked rows, notified, took an advisory lock, called a function that was
not declared stable, or had `random()` beside a stable one. And one with `nextval` was now refused after any write at all.

A query with locks or effects now always waits for its Execute, and is refused only if what it reads has been written since its Bind (`session/overtaken.rs`).
All others are run ahead. `scripts/compare-protocol` no longer excuses a wrong answer here. Only its author has tried this mend.

## Cost

Those rows are held in memory. PostgreSQL runs the queries that are refused here.
