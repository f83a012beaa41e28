# Two writes of a statement pick one row

The tester of the fixes to queries, a model, saw it, and a fixer, a model, reproduced it.

**How it showed.** Two writes in one `WITH` each took a job with `LIMIT 1 FOR UPDATE SKIP LOCKED`. Both chose the same, so the second did nothing. A locking query beside such a write returned the row that it had deleted. PostgreSQL takes the next row. 0.4.0 has it.

**Cause.** PostgreSQL's lock passes over a row that its own statement has changed by then. Ours does so only for what a routine has written. The statement's own writes are gathered until its end.

**Why it stayed open at first.** The executor knows the keys that its writes have found, so a lock could pass over those. But a write finds all of its rows before it changes the first, so a locking subquery in its `SET` would lose them.
And which rows have been changed "by then" depends on the order of a join, which is not PostgreSQL's. A statement that joins a locking `WITH` query to an update of the same rows, to return old and new values, could come back empty.

**Fix.** A lock passes over the keys of the changes that have been gathered, unless it is joined to a write's rows. [The order of a statement's steps](../the-order-of-a-statements-steps.md) has the options.

**Tests.** `tests/bugs/locks/two_writes_of_a_statement_pick_different_rows.py`, and `tests/stories/locks/locks_after_writes.story`.
