# Ten times the clients

**The problem.** With ten times their best number of clients, applications kept 26 to 70% of their goodput. One that reads a hot row and writes it back could fall to almost nothing.
**The decision.** Nothing that a waiter has to do may wait for its turn, a waiter who blocks others goes first, and losers of conflicts get a tenth of a thread.
**The number.** With 2,560 clients, a checkout that reads and writes back a versioned row went from 155 a second to 1,385.

[The results](earlier-figures.md#applications) have every application's figures.

## Half of it was the load generator

We had run 2,560 clients on eight threads of pgbench, with two seconds of warm-up. pgbench prepares a statement when a client first comes to it, and that thread's other 319 clients stand
still meanwhile, with their locks. A checkout has fifty statements, so the whole run was warm-up. The clue was a page that took its client 164 ms, and the gateway a few.
A crowd now gets a thread for every 32 clients, and four seconds. With no change to the database:

| kept with ten times the clients, single runs | `smallbank` | `seats` | `box-office` | `storefront` | `auctionmark` |
|---|--:|--:|--:|--:|--:|
| as first measured, each on data that earlier rounds had grown | 39% | 45% | 69% | 66% | 70% |
| with the better load generator (3b6e6af) | 58% | 78% | 82% | 95% | 119% |

The two rows also differ by the [limiter](a-short-run-queue.md), so not all of that is the load generator's.

## What the extra clients made the database do

Real machines were too noisy to show causes, so we ran crowds in the simulator, where processors are infinitely fast: `crates/sql/session/tests/crowds.rs`. Commits in six simulated seconds:

| transaction | few clients, before | a crowd, before | few, after | a crowd, after |
|---|--:|--:|--:|--:|
| Read a row, and write it back (8 and 400) | 944 | **9** | 1,026 | 981 |
| Read one column of a row, and update another (8 and 400) | 1,849 | 1,599 | 1,849 | 1,873 |
| Lock one of 32 hot rows, and then a later one (64 and 640) | 13,097 | 12,519 | 14,351 | 14,611 |

**Every turn went to somebody who had just left.** A query waits for an [intention lock](intention-locks.md) for a second at most. Once the queue is longer than that, its head is always the one with the least time left,
and gives up while the grant is on its way. Each waiter now draws its limit between half a second and a second, so the head is one of the few who drew a long one. That alone gave 362 in place of 9.

**A grant that had been given back closed the row.** A first statement's claim carries a check. An intention lock has no use for that, and gave it back as soon as it had the row. But after a
[preview](hand-over-by-preview.md) that can be before the checker has granted it. The grant then stood in its own transaction's way until its deadline, which an idle cluster notices only after 100 ms. Such claims now carry no check.
This also hurt with few clients: with 64, the versioned checkout above went from 685 a second to 1,204.

**A long wait made for a long turn.** The cache keeps half a second of versions. Whoever had waited longer needed up to four round trips to move its snapshot, while the row lay idle. And one that was lost found
out only then. The checker now tells a waiter with an old snapshot to catch up when it is fourth in line.

**Waits multiplied along chains.** A transaction that held one hot row went to the back of the next row's queue, and all of the first queue waited with it. It now goes forward, as in MySQL's contention-aware scheduling, but takes at most every second turn.

**Each turn cost the checker the square of the queue.** It reconsidered every waiter, and each of those searched the queue. It now looks at the first few, and at those who are waiting for a change. This was found by reading, and not measured by itself.

**Losers came straight back.** `sysbench` has no hot row, but the more transactions are under way, the longer each takes and the more it has to lose. With 1,280 clients it had more than one 40001 for each commit.

| how to have fewer under way | |
|---|---|
| Narrow the writers' limiter when many lose | On paper only. One hot event would slow everybody, and a cluster with idle processors would be throttled for nothing |
| A limiter for retries | On paper only. A pool retries on another connection |
| Back off at random | On paper only. The right pause is the crowd's size over the thread's capacity, which no client knows |
| **Hold back the error, until the time that losers have wasted fits a share of the thread** | Kept. It needs no feedback, since each retry stands for one loss, and it is idle unless processor time is really being wasted |

The share began as a fifth. That counts only a session's own time, and not the thread's system calls and messages on its behalf, and left `smallbank` with 0.19 retries for each commit. It is now a tenth. The two were not run side by side.

**Its gain is not shown by itself.** With all the changes of this page, `smallbank` keeps 68% in place of 58%. On six busy cores `sysbench` kept 74% from 64 clients to 640, with 0.33 retries for each commit, where it had kept 65% with 0.75. Those were single runs
with different warm-ups. On 32 cores the collapse below hid whatever it does.

## What still falls

**`sysbench` keeps 14%, which is less than the 26% that we began with.** That earlier crowd followed other rounds at once, on a warm cache. Now it comes to a gateway that has been idle for seconds, and has dropped its tables.
We reproduced a collapse on an overloaded machine, by starting 1,280 clients two seconds after the load: it made next to no commits for a minute. Storage was sent up to 340,000 lookups a second, fewer than three in a hundred hit the cache, and in several
intervals the cache took in no rows at all. Our reading, which no experiment has confirmed: a fill queues at storage behind the misses that it would prevent, and the feeder throws away an answer that takes more than 250 ms. So the cache stays cold
and storage stays behind. We found this too late to mend it. To try: accept a late fill, let fills go first at storage, and have a miss wait for the fill that covers it.

**`smallbank` keeps 68%.** Its hundred hot accounts saturate, and a `SERIALIZABLE` transaction that has waited for one row often finds that another which it read has changed. With a share of a fifth, a transaction cost the cluster a quarter more than with 256 clients, and pgbench twice as much.

**`select-only` keeps 65%** with 5,120 clients. It has no conflicts. We have not looked into it, and suspect the cost of so many connections, to the gateway and to pgbench's 160 threads on the same cores.

## Wrong guesses

- **That a queue longer than the checkers' five seconds of history would collapse.** Those who have become too old fail at once, and the queue settles at five seconds: 250 commits against 259 with few clients. We built nothing for it.
- **That the cache's trees were what made a row dear.** Finding and copying rows is a quarter of a gateway's time in `sysbench`. A hash index beside the trees (6a79e22) changed nothing, since the time goes to misses of the processor's cache, and
  hot keys share a tree's leaves. Taking each step for 64 keys at once, so that the misses overlap, saved up to 9% of the gateway's time there, in two runs on a busy machine. But readers then held many buckets' locks, and the feeder fell behind:
  in one run `storefront` waited for the cache 11.9 times in each checkout in place of 6.7, and made 1,366 a second in place of 1,807. Both were removed (228e5c6).
