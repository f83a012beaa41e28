# A second run could not make portals anew

## How it showed

A pipeline got 40001 with no fault if it conflicted after a query with a limit of rows, a query that was bound before a write and run after it, `PREPARE` or `DECLARE`. So did a script, after the last two.

## Cause

A replay ran the statements again, and kept the old transaction's portals. So there was none once a portal held anything of that transaction.

## Fix

The portals end with their transaction. A replay repeats each Bind, Execute and Close, through the same code as the first run, and so makes them anew. `DECLARE`, `FETCH` and `CLOSE` are repeated like any statement.
In a pipeline, `PREPARE` and `DEALLOCATE` count as a Parse and a Close do. A script undoes them, and runs them again.

## Tests

`a_pipeline_with_an_unfinished_portal_needs_no_retry.py` in `tests/bugs/outcomes`. In `crates/sql/session/tests/outcomes.rs`: `a_replay_leaves_each_portal_where_it_was` and the one that follows it.
`scripts/fuzz-outcomes` now also reads by cursors, limits of rows and prepared statements.

## Attempts to break it

A second review sent some 560 random pipelines and scripts against a rival, with portals, partial fetches, savepoints, cursors, `PREPARE` and errors that only a second run met.
Each got PostgreSQL's answers and left its rows, portals and statements as if the rival had gone first, but for two kinds. Some that had flushed their answers or found a held cursor got 40001.
And `FETCH` from a write that has only been bound was refused. The held cursor and the `FETCH` [are fixed](a-second-run-could-not-move-a-held-cursor.md).

## Cost

Two small allocations for each Bind. A pipeline keeps the parameters of every Bind until its Sync.
