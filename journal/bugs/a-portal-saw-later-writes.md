# A portal saw what was written after its Bind

## How it showed

A driver opened a cursor, emptied the table, and then fetched no rows.

## Cause

A portal's query started at its first Execute.

## Fix

Before a transaction writes, its bound queries are started and run ahead, as paused ones are. Such a transaction is not replayed. A query that
locks rows or calls a volatile routine still starts at its Execute.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_portal_does_not_see_what_is_written_after_its_bind`.
In `tests/bugs/outcomes`: `a_portal_does_not_see_later_writes`.

## Attempts to break it

None yet.

## Cost

Those rows are held in memory, and such a query is refused if it both reads a table and has a side effect.
