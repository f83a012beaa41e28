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
- A follower first gave up after a second, and queued alone. Behind a queue of more than a second, all did so, and it never got shorter. Now it waits as long as the thread has turns at the row.
- A delta meets a lock only at the commit, which is the whole group's by then. So all members waited for one member's wallet, past their timeouts. The commit now gives up soon, and each runs again alone.

## What it gains

In the simulator, 640 lone `UPDATE … RETURNING` by 32 clients of one thread took 1.310 s alone and 0.155 s in groups. That is one run, and processors cost nothing there.

**Real processes have not shown that gain.** These are single runs of 5 s by `benchmarks/spellings`, on a quick build, across 3 ms, on eight cores of an overloaded machine. They include the start, when all clients queue alone.

| spelling | clients | PostgreSQL, orders/s | in groups, orders/s |
|---|--:|--:|--:|
| `pipeline` | 48 | 674 | 421 |
| `pipeline` | 480 | 358 | 502 |
| `ordered` | 48 | 648 | 295 |
| `ordered` | 480 | 401 | 132 |

## What is left

- Transactions that are sent step by step gain nothing. Nor do `CALL`, `DO`, and databases with PostgreSQL's READ COMMITTED or a logical slot.
- The hot row must be locked by the first statement.
- Groups form within a thread. The more threads share a row's clients, the smaller the groups.
- The tests are `crates/sql/session/tests/groups.rs`, which has faults, and one on real processes in `tests/bugs/checkouts`. The simulator's seeds have no workload that is meant for groups.
