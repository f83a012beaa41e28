# The order of deltas

**The problem.** Transactions that first updated a wallet and then inserted its entry committed out of the order of their serial ids. A reader that followed the wallet by `id > last` lost 5 of 743 entries in 3 s, and none on PostgreSQL.
And two transactions that bumped one counter both committed, although one had found no cart with `SKIP LOCKED` and the other had added one.
**The decision.** A transaction locks the rows of its deltas before it uses an ordered sequence. A search with `SKIP LOCKED` that ran out of rows is validated with a delta's other reads.

## The lock before a draw

| option | verdict |
|---|---|
| Run the drawing statement again after the wait, as every other lock does | Not built. `nextval` is called from `COPY`, cursors and deferred triggers, which cannot start again. And the rerun would be made with the lock held |
| Take the lock, and leave the snapshot behind | Not built. It is the shortest hold, but "held" would no longer mean "unchanged since the snapshot", on which later writes of the row rely |
| **Take the lock, and refresh in the middle of the statement** | Built. The refresh validates the running statement's reads too. Where it fails, the commit would have failed |
| Fail the commit if its id is out of order | Not built. It makes an abort storm of a hot row |

- The rows are locked in the order of their keys, and not of the updates. So two transfers in opposite directions still do not deadlock, as they would in PostgreSQL.
- My first form refreshed only once the lock was granted, to save work. By reading, that was wrong: a waiter with an old snapshot is told "changed" at each look, and never whom it waits for. It would have missed its `lock_timeout` and every deadlock.
- A drawn number outlasts `ROLLBACK TO`. So the lock does too, if its delta came before the savepoint.
- A statement takes numbers in batches. The lock counts as news, which ends the batch, so no number from before the wait is used after it.
- An update that itself calls `nextval`, as in `RETURNING`, is no delta. Its rows are written only at its end.
- `clock_timestamp()` shows the same order on one machine. It is left alone: gateways' clocks differ, so no lock could promise that order, and a stamping trigger would cost a hot counter its deltas.

## What `SKIP LOCKED` found absent

| option | verdict |
|---|---|
| Validate every search as a plain read | Each buyer takes another's candidates, so every checkout that skips would lose its delta, and then conflict |
| Lock the deltas' rows after a short search | Smallest, and exactly PostgreSQL's. But `WHERE id = ANY($1) FOR UPDATE SKIP LOCKED` always runs out of rows, so that everyday checkout would queue for its counter |
| **Validate only searches that ran out, and leave their candidates out** | Built. A search that got all it wanted told the client of no absence |

The checkers need nothing new: a range with filters and no list of matches already asks "has a row come to match?". Where they object in vain, the refresh that follows compares the rows themselves.

## What it costs

pgbench with 64 prepared clients, as an ordinary role, for 4 s on a default cluster on one machine of 32 cores. Each transaction adds one to the same counter and inserts an order. The two builds ran in turn, three times each. Figures are commits a second, in the order of the runs.

| spelling | da644a2b | 415d031b |
|---|---|---|
| The counter first, then an order with a serial id | 5,585, 8,608, 7,055 | **359, 415, 367** |
| The order first | 5,100, 8,848, 5,226 | 5,850, 8,512, 6,065 |
| The counter first, and a sequence with `CACHE 32` | 4,996, 9,304, 5,360 | 6,435, 8,263, 6,024 |

So the first spelling is 19 times slower: it now queues for the row, for about 2.7 ms each. The other two are unchanged, within the host's noise. No transaction failed, and the counter equalled the orders each time.
PostgreSQL was not run beside it. The hold has the draw, the client's round trip and the commit, so drawing ids earlier or committing in groups would shorten it.

The three mutants were planted by hand, two of them together, and the test that each names failed.
