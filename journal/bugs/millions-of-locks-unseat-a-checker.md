# Millions of locks cost a checker its seat

## How it showed

On a busy machine, a `DELETE` of 2.6 million rows with no rival failed with 40001, "a lock was lost". It had committed before [every row was locked](rows-beyond-a-limit-are-not-locked.md).

## Cause

Nothing bounded the locks of a write but its size. The log showed the seats changing three times while the rows were being locked. Among the work that grew with the locks was a search through all of them,
ten times a second, for as long as their gateway was too busy to renew them.

## Fix

Beyond 2,097,152 keys a write *escalates*: it takes one lock for all the rows that its table has in a bucket. It gets that only where nobody else is at any of those rows, and locks the other buckets row by row.
So to escalate never waits. Whoever comes to a row later finds the holder put at the head of its queue, so ordinary transactions send nothing more. The search looks at 2,048 places at most.

## Tests

`a_delete_of_millions_of_rows_commits.py` and `a_rewrite_of_very_many_rows_locks_its_table.py` in `tests/bugs/locks`, and two stories of the checker about the lock on a table.

## Attempts to break it

A second review escalated on a table of 900,000 rows. `FOR SHARE`, a delta, `DELETE`, an upsert and `MERGE` all waited for its rows, `SKIP LOCKED` found none, and the holder could still lock them itself.
The write waited for an earlier `FOR SHARE` of three rows, and outlasted a rival's update and a `scale`. No two holders committed, and no write failed there that commits on 95cb781.
`MERGE` did not escalate, and now does. A seat that ends in the middle of a bucket was only read about, and not tried.

## Cost

Such a write also holds the rows that it does not change, so their writers wait and `SKIP LOCKED` passes over them. Messages have a new mode of claim.
