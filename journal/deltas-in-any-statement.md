# Deltas in any statement

**The problem.** A checkout that was one statement, with its writes in `WITH`, made 173 sales a second across a network of 3 ms, where a function with the same writes made 18,693. One write in `WITH` turned off all of a statement's deltas.
And a delta that a `CHECK` refused ran again as an ordinary update, which queued for the row only to fail: 253 a second, against 15,340 with the bound in `WHERE`.

**The decision.** Each update is judged by itself, once the whole statement has been bound. A refusal is answered from a row that is confirmed current, and takes no lock.

## Choosing for each update

The choice has moved from the middle of binding to its end (`bind/delta_choice.rs`), since only then is it known who reads what.

| question | answer |
|---|---|
| Two writes of one table | The plan was to allow a delta only if nothing else could write its table. That would have left out a transfer in one statement. Updates and deletes tell by its key that a row has been changed, so they can stand beside a delta. Upserts, locks, `MERGE` and partitioned tables go by the row's values, and cannot |
| Cascades and `AFTER` triggers of other writes | They need no rule. They run once the deltas have been written, like later statements |
| `RETURNING *` | A bare column that no reader uses becomes NULL. Any other expression stays, since it could fail |
| Another part reads the counter | A delta would be right, but would turn a queue into 40001s. So the update locks |
| The restart in a routine | It assumes that nothing has been written. That still holds, since all parts gather their changes until the statement's end |
| PostgreSQL's READ COMMITTED | No deltas beside a write in `WITH`. A lone statement leaves that level for its delta, and the argument for that covers one write |

## Ordered ids

A draw locks the rows of [earlier deltas](the-order-of-deltas.md), but the transaction hears of a statement's deltas only at its end.

| option | verdict |
|---|---|
| No delta in a statement that draws | It loses "insert the order, and then lower the counter", which is the spelling that the docs advise |
| Work out the order in the planner | Not enough alone. `UPDATE … RETURNING (TABLE n)` reads `n`, and yet draws after its change |
| Lock the gathered rows at the draw | Not built. It is a refresh in mid-statement for what an ordinary update does in fewer round trips |
| **The planner guesses, and the executor enforces** | Built. A draw after a gathered delta starts the statement again without deltas. The guess spares the everyday spellings that run, and keeps the deltas that follow the draw |

A stable routine can call `nextval` too, and its statements cannot start their caller again. The planner looks for that word in the bodies that it can reach.

## Sold out

PostgreSQL tests a `CHECK` before it waits for the row, on a snapshot that is as new as the statement. Ours may be as old as the transaction. So the gateway asks for the present epoch, and compares the row there.

| option | verdict |
|---|---|
| Trust the snapshot | It says "sold out" after a restock that has been acknowledged |
| Trust it in a transaction's first statement | Not built. It would save up to two round trips, but a routine may have waited for an advisory lock since |
| **Always confirm** | Built. It costs a round trip for the epoch, and one for the row unless the cache has it. Neither has a queue |

Four cases are not answered so:

- An upsert locks first in PostgreSQL too, and so waits for new stock.
- A row with the transaction's own delta could equal the stored row by chance.
- An amount that another delta has returned may be stale, where that one's lock would have refreshed it.
- If the table's definition has changed, the statement fails with 40001. The test that any refusal gets sees to that. I first fell back on the lock, and a test showed that the lock says "sold out" from the storage that a rewrite has left behind.

## What each gains

These are simulated times for 480 checkouts by 48 clients of one gateway thread, on four counters, from one run each. The simulator charges nothing for processors, so they show only how much waiting has gone.

| checkout | before | after | how "before" was made |
|---|--:|--:|---|
| One statement | 379 ms, 948 moves of a snapshot after a wait | 42 ms, none | A further `CHECK` that rules deltas out |
| A function whose first choice is sold out | 200 ms | 68 ms | The refusal without a lock was switched off |

## Tests

Of 1,000 random statements with two to four parts, each gives the same answer and rows with deltas as without (`delta_oracle.rs`, which now runs 300 of them).
Recorded on PostgreSQL 18, 34 of their 40 sequences are the same throughout. In the other six, two parts change one row, and PostgreSQL fails the `CHECK` of the second change, which it would then have skipped. We skip it first, with deltas or without.

## What it costs

- In a transaction block, the loser of the last place now gets 40001 at `COMMIT`, as with any delta. It used to wait, and update no row.
- A statement's gathered deltas are not [queued for](deltas-beside-locks.md) before its own locks. A cycle of the two ends with 40001.
- A refusal of an uncontested row takes up to two round trips, where the lock took one.
