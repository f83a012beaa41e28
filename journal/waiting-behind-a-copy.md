# Waiting behind a copy

**The problem.** A transaction that outgrows one commit gives its table new storage, a copy, under the table's lock. At PostgreSQL's READ COMMITTED, a statement that waited for that lock was planned again at a new snapshot.
So it took rows that the rival had inserted, and rows that matched only after the rival's change. PostgreSQL makes no copy. There the statement waits for rows, and keeps to those that it found.
A story showed it as `UPDATE 101` for 100.

**The decision.** The statement is planned for the copy, and keeps its first snapshot. Its reads at that snapshot are redirected to the original, and its rows are followed into the copy.

| option | result |
|---|---|
| Leave it. The answer is that of a statement which came a little later | No order is broken, but a client that has seen its statement wait can tell, and the manual promised otherwise |
| 40001 for everybody who has waited | Every checkout behind a backfill would fail, in applications that never retry |
| A field in the catalog that names the original | It is a new stored form, and two copies in one wait would need a list. Nor does it give the epoch of the handover |
| A second lock key for all writers, to tell a copy's lock from `LOCK TABLE` | One more key in every write. If the waiter holds it, a rival that goes on to alter the table deadlocks with it |
| **A note of a move, from one storage to the other** | Built. Checkers and the change log already keep such notes, so no form is new, and a savepoint undoes it like any move |

Only a lock that a client asks for takes one more key. Its commit leaves a mark there, and a waiter that finds the mark starts afresh, as in PostgreSQL.

## What cannot be known

Checkers see no row of a copy. Moves are told as before, by their keys in the original, and a deleted row is found missing in the copy. But a row that was deleted and inserted again looks like one that stayed.
To list the deleted keys would work up to 16 MiB of them. That was not built. A rival that has both deleted and added rows says so, and whoever had found a row in that table gets 40001.

A routine shares one catalog with its caller, so its statement cannot be planned for the copy unless the whole call starts again. It gets 40001.

## The wrong guess

With all of that built, eight kinds of waiter gave PostgreSQL's answers behind ten kinds of rival, and the story that had started it still said 101. Its waiter was itself large enough to be a rewrite.
A rewrite must copy the table as it is once the other writers have ended, and it had judged the rows as they were then.

| option | result |
|---|---|
| 40001 if the table has been written meanwhile | No backfill of a busy table would ever succeed |
| Keep the keys of all rows that matched at first | The statement is a rewrite because it has too many |
| **Keep only those that others have written since** | Built. Storage's change log names them, a scan at the first snapshot says which of them matched, and these are followed |

The price is one more scan of the table, under its lock, if anybody has written it since the statement began. Where the log cannot tell, as behind another copy, every row is in doubt, and 64 MiB of keys is the limit.

## What is left

A waiter keeps its snapshot only if a copy was committed. If the rival rolls back, the waiter has found no row yet, and begins at that moment. A rolled-back lock leaves no mark, so it could not be told from a `LOCK TABLE`.
