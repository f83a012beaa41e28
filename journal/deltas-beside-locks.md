# Deltas beside locks

**Problem.** A delta takes no lock, and queued for its row only at commit. Transfers that took their accounts in order fell from 300 a second to 16 when only the debit had `RETURNING`:
each cycle of waits took about 0.8 s to find. Two edits that first raised their cart's version ended in 40P01. And `SET n = n - 1, updated_at = now()` was no delta at all.

**Decision.** Queue for the rows of earlier deltas just before a later lock, and only where deltas have lately met locks. End a cycle that remains within milliseconds. Let times ride with a delta.

**The number.** In 8 s on three busy cores, at optimization level 1, 16 clients made 1,294 transfers with a delta for the credit, and 1,695 with two locks. One run.

## When to queue

| option | why not, or why |
|---|---|
| At the delta, on rows that have met a lock | Not built. The on-sale's deltas follow its only lock, so they would pay a round trip for nothing once anybody edited a hot row. And among a thousand warm accounts no row is met twice |
| At every delta, without waiting for the reply | Not built. A message more on the short path, and no order is kept |
| **Before the next lock, by table** | Keeps the client's order exactly. The queue mode for deltas is shared, so going by table makes no delta wait for another |

A cart's version needs more: its clients mean to take turns. Each cycle gives the rows of the loser's deltas 32 points, and each commit takes one. Above 32 points the row is queued for exclusively.
So a hot counter is not made serial by a deadlock now and then, and the rule needs no clock.

## Finding the cycle

Waiters learn of a cycle by hearsay, which moved one step in 100 to 200 ms. One that holds rows and has deltas now asks after 4 ms, tells its checkers at once whom it waits for, and gives up when it sees itself twice.
That may cost a needless 40001, which is why it is never reported as a deadlock. Wait-die would need no search, but fails transactions that are in no cycle.

## Stamps

A stamp replaces a cell, within the same operation as the amounts. To a checker it is a delta of zero to its column, so whoever read the column conflicts with it. A transaction whose deltas pass others
has all of its reads validated, so a blind write is as safe there as the sum is.

With 32 clients on ten rows, checkouts with a stamp made 2,495 commits a second, those with a plain delta 2,287, and those with a lock 1,001. One run of 2 s each.

Only dates and timestamps can be stamps. An integer could be another statement's counter, whose value a checker works out from amounts alone. Text would be safe, but `SET tries = tries + 1, worker = 'me'`
is written for its lock. A trigger that sets the time still makes the update an ordinary one.

## Many counters under a long key

A check repeats the key for each counter, and the size of a write set did not count that. 500 rows with 200 counters and keys of 8 KB made a message of 800 MB. It is now counted, so the limits of any large write apply.

## Tests

`crates/sql/session/tests/deltas.rs`, the simulator's scenario `gates` with three mutants, and `tests/bugs/checkouts`.
