# Groups on a hot row

**The problem.** An ordinary update holds its row until its commit. So the row changes hands once in three or four round trips, however many clients wait, and across a network of 3 ms that is under 100 a second.
Deltas avoid the lock, but many checkouts cannot be deltas. They read the counter back, set another column, or draw an [ordered id](the-order-of-deltas.md) afterwards.

**The decision.** Transactions that are sent whole share a turn. One of a gateway thread's transactions queues for the row, as the *leader*. The others wait beside it, and then run one after another as its *followers*.
Each takes over all that those before it have read, written and locked, which is the *baton*. The last commits that as one transaction, so checkers, journals and the protocol are unchanged.
The rules for users are in [isolation.md](../docs/isolation.md#groups-on-a-hot-row).

| option | verdict |
|---|---|
| Release the lock before the verdict, across gateways | Not built. The next holder would depend on a commit that may fail, which needs a new kind of message and of recovery |
| Rehearse each transaction, and merge those that fit | Not built. It runs everything twice |
| Give each follower an overlay, and merge at the commit | Not built. Every path that reads would have to know of overlays |
| **Pass one transaction's state from session to session** | Built. A follower's work begins at a savepoint, so undoing it takes nothing new |

## Why it is safe

- The group is one transaction with one snapshot, in which the members' statements ran one after another. So whatever validates it validates that order.
- A follower joins only if the leader's snapshot is at least as new as its own. So it misses no commit that was acknowledged before it began.
- A follower has seen what may never commit. So its answers stay in the gateway's buffer until the verdict, and **any** failure of it is replaced with a rerun alone. An error could betray a phantom as well as a row could.
- A member that stops waiting for the verdict, as on a cancel, breaks the group unless the commit has been sent. Its work cannot be taken out from under later members'.
- Ids are drawn from a pool that the group takes under the lock, in the members' order.

## The counter first, and then a serial id

A draw locks the rows of earlier deltas. That lock comes in the second statement, too late to gather. So a thread remembers the rows on which that has happened under contention, and a whole transaction then locks such a row at once (`locks_first`).
A transaction that locks so and then draws nothing makes the thread forget.

## Wrong guesses

- I took an empty change list to mean that no consumer wants one. It is always recorded while it is cheap, so no transaction qualified.
- I took "has not read yet" to mean "in its first statement". A template loads the catalog before its statement.
- `locks_first` first went by a transaction's first statement. The fingerprint of that differs with each script's text, so it learnt nothing.
- A follower first gave up after a second, and queued alone. Behind a queue of more than a second, all did so, and it never got shorter. Now it waits as long as its leader does, and `pg_locks` shows it.
- A delta meets a lock only at the commit, which is the whole group's by then. So all members waited for one member's wallet, past their timeouts. The commit now gives up soon, and each runs again alone.

## Why it first gained nothing

The first build made 502 orders a second with 480 clients on real processes, and was shelved. The simulator, across 3 ms, gave 261 for the first second, which is the rate without groups. Its traces showed why.

- **The crowd was in the checker's queue before the row was hot.** A row became hot after three turns, and a waiter with a place never gathered. So 480 clients were served one by one for two seconds, and the leaders queued behind them.
  Now a waiter that is told of a change and still wants the row counts as a turn, and gives up its place to follow.
- **[Waiters held up their row](waiters-that-held-up-their-row.md)** on tables that had been made again, as each trial's are.
- **A group paid a round trip more than a lone holder,** whose check travels beside its lookups. Now the leader joins its members' forecasts, and asks for all of them at once.
- **A counter that is followed by a draw** was locked first only once the thread had learned so. A pipeline's prepared inserts now tell that beforehand.

## What it gains

Orders a second on four rows, in the simulator: six threads, a round trip of 3.2 ms, and no cost for processors. `JOBS=pipeline:48:2000 cargo test -p session --test sql spellings::measure -- --ignored --nocapture` runs one. Runs of different lengths have different shares of the cold start.

| | `pipeline`, 48 clients | `pipeline`, 480 | `ordered`, 48 | `ordered`, crowd |
|---|--:|--:|--:|--:|
| No groups | 251 | 262 | | |
| As first built | 456 in 1 s | 261 in 1 s | 182 in 1 s | |
| With the mended waiters | 550 in 2 s | 233 in 0.7 s | 309 in 2 s | 173, with 240 clients |
| Gathering at once, and one check for all | 680 | 1,275 in 0.7 s, and 4,013 in 2 s | 374 | 389, with 240 |
| A draw that is known to follow | | | | 1,036 with 144, and 2,424 with 480 |

A group holds its row for 4.2 round trips there: one for its lookups and its check, and 3.2 for the commit. With a serial id it is 6.2, since the draw and the lookup of its key come first.

On real processes, across 3 ms, these are single runs of 5 s on eight cores of an overloaded machine, with the logs in memory. The build with groups had little optimization, and the other had all.

| orders a second, and p99 | 48 clients | 480 clients |
|---|--:|--:|
| `pipeline` on 4b4d3a08, in two runs | 110 and 273 | 22 and 43, with p99s of 29 and 16 s |
| `pipeline` in groups | 375, 223 ms | 2,225, 934 ms |
| `ordered` in groups | 277, 308 ms | 1,689, 865 ms |

PostgreSQL 18 makes 600 to 820 of `pipeline` across the same network, on an idle machine.

## A follower that runs long

Those before it cannot commit until it ends, so one slow query would have held up finished transactions without bound. After 250 ms it is stopped as a cancel would stop it, and run again alone.

## What is left

- **With few clients, groups are small,** since they form within a thread: 48 clients on six threads and four rows make groups of two or three. To share a turn among a gateway's threads, the baton would have to cross threads.
- Transactions that are sent step by step gain nothing. Nor do `CALL`, `DO`, and databases with PostgreSQL's READ COMMITTED or a logical slot.
- The hot row must be locked by the first statement.
- After a failed commit all members run again alone, which takes a turn for each.

## Beside it: a pipeline's ids, and an ORM's

| try | in the simulator, with 48 clients | verdict |
|---|---|---|
| Consecutive prepared inserts draw together. A query's rows take as many as recent ones have used. Only the last statement waits for unused numbers to go back | `serial`: from about 1,040 a second to 1,584. The guess of the rows alone gave 1,213. The runs were of 0.6, 1.5 and 0.8 s | Built |
| Under a lock, look up 14 guessed ids beside the draw in place of 8 | `locked`: 400 to 422, and 391 to 393 with 160 clients | Taken back |
| Do not wait for the lookup of a new id, and fail the commit if it is taken | | Not built. A sequence that is behind its table must give 23505 at the `INSERT` |

`serial` now waits for its snapshot, the order's key, the draws, the tickets' keys, the receipt's key beside the check, and the commit. `locked` holds its row for a query, the order's key, two draws, up to two lookups of their keys, and the commit: nine round trips, of which at most one could go.
`together` is bound by the time from reading the front to the commit that moves it, which is about eight round trips.
