# The order of a statement's steps

PostgreSQL writes each row, and checks its keys, before it makes the next. Ledgerline gathers a statement's changes and writes them at its end, which takes one round trip for all of them. Four tests showed the difference, in which error is reported and in which rows a lock takes.
We kept the gathering, and made the order show only where a client can see it. A statement that succeeds has no further round trip.

## Which error comes first

`INSERT … VALUES (duplicate), (fails a check)` gave 23514, where PostgreSQL gives 23505.

| option | verdict |
|---|---|
| Check each row's keys as it is made | A round trip for each row. Not built |
| When a row fails, check the keys of the earlier ones | Chosen. `RETURN QUERY` under a handler already did so |

The check (`write/first_error.rs`) now follows any error that a row may have caused, wherever a statement runs: for a client, in a routine, under `EXPLAIN ANALYZE`, and in `INSERT … SELECT`. A lowered write gives up, and leaves the verdict to the operators. An upsert makes all of its rows before it looks for conflicts, so it puts a row's error off until the earlier rows are done.

**Cost.** A failed write with earlier rows takes one more round trip, and may wait for a rival's key, as it would in PostgreSQL. A large `INSERT … SELECT` that fails first loads the rows before the bad one, which takes as long as a load of that size.
**What is left.** The rows of `COPY` are not checked. PostgreSQL too runs its checks up to a thousand rows ahead of its keys there. An upsert does not put off the error of a `WITH` query that it reads, since that could then be asked for rows again.

## Writes in WITH

A write took turns with its reader only "where that could show", and the list of such places lacked the reader's own errors. The list is gone. The left side of a loop join now counts as a reader that takes one row at a time.
To see that no answer changed, we ran 7 writes under 39 readers and in `DO` blocks, at both meanings of READ COMMITTED, against PostgreSQL 15. All 287 statements agreed in their rows and in what they stored.

## A lock after the statement's own write

Two writes that each picked a job with `LIMIT 1 FOR UPDATE` picked the same. PostgreSQL's lock passes over a row that its statement has changed.

| option | verdict |
|---|---|
| Pass over the rows that a write has *found* | A write finds all its rows first, so a locking subquery in its `SET` would lose them |
| Pass over those whose changes have been *gathered*, always | Which side of a join runs first then decides the answer. `new JOIN old`, of an update and a locking query of the same 41 rows, gave none here and 40 in PostgreSQL 15 |
| The same, unless a lock is joined to a write's rows | Chosen (`optimize/own_changes.rs`). In such a statement PostgreSQL's answer depends on its plan, and we give all 41. A lock that is written second still passes over if it is lateral or has a `LIMIT` |

The first was rejected by reading. We had guessed that `old JOIN new` would be the one to come back empty, and that PostgreSQL gives all its rows. It gave 41 here, and 1 there. The exception for a `LIMIT` came second: without it, a pick that was joined to a write still took that write's row.
The verdict is made once for a statement, so one such join also keeps its other locks from passing over.

## A row that a MERGE moves

PostgreSQL 15 and 18 both put it in the transition tables of `DELETE` and `INSERT`, although an `UPDATE` puts it in its own. That may be an oversight there, but triggers store other rows if we differ, so we follow it.
