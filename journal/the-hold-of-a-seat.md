# The hold of a seat

**The problem.** The slowest writes wait for a contested pair of seats, so each millisecond for which one is held counts about twice. Nobody had written the hold down step by step.
**The decision.** Its hops stay, since each is needed. Its timers were [shortened](half-the-tick.md) as far as the sequencer's packets allow.
**The number.** Over a round trip of 3 ms a checkout holds its seats for 21 ms, against a floor of 14, and a refund for 26 against 17. So shorter timers can gain a third at most.

## Step by step

From `contention --ordinary-role --gateways 23 --buyers 23 --threads 1 --stores 36 --scale 20 --clients 40000 --seconds 3 --steps`, with a tick of 2.5 ms. They are the means of the commonest paths. The trace does not divide the way from the append to the verdict, so those parts are reckoned, as are the floors.
A hop takes 1.5 ms, a sync about 1, and a statement's way to its client and back 0.3. The last column is a median commit on [99 machines on a bad day](where-the-time-goes.md), whose echo took 4.7 ms.

| step | hops | timers | simulated | floor | real |
|---|--:|---|--:|--:|--:|
| From the lock at the checker to the first statement's answer | 1 | The snapshot's round, and its wait for a cut's packet | 3.4 | 1.5 | about 8 |
| A refund's second seat and its order's row | 2 | The switch's round | 5.1 | 3.3 | |
| The wallet's row and the checks, and a refund's lock of its order | 2 | The switch's round | 4.9 | 3.3 | 19 |
| The remaining statements | | | 1.2 | 0.9 | |
| The append, to its batch | | The journal's spacing | 0.6 | 0 | 23 |
| To a follower of the journal, its sync, and its report | 2 | The routers' reports | about 4.4 | 4.0 | |
| The cut | | The tick | about 1.3 | 0 | |
| To a follower of the sequencer, its sync, and to the gateways | 2 | | about 4.4 | 4.0 | |
| The hand-over, by [preview](hand-over-by-preview.md) | 0 | | 0.8 | 0 | |
| **A checkout** | 7 | | 21 | 14 | 50 |
| **A refund** | 9 | | 26 | 17 | |

The p99 of commits is a refund that came just after a checkout had got the seats. It pays for its first statement, that checkout's whole hold, and its own. The p99 of refusals is a second refund behind both, which also waits a round trip for its `ROLLBACK` to free the lock.
Checkouts seldom inherit a pair. While a refund holds it they see it sold, and are refused without waiting.

**On the bad day the pairs were nearly full.** At the target each has 7.5 checkouts and 7.5 refunds a second that commit, and 11 of each that are refused. Those hold it for about 50, 65, 15 and 14 ms on such a day, which is more than a second in all.
Only shorter round trips help then, and they come from calmer hosts and fewer packets.

## What is already as short as it can be

| question | answer |
|---|---|
| Does a checker learn a verdict by the shortest path? | No, it takes a hop more than a gateway. But the next waiter goes on by the cut itself, and its next request reaches the checker together with the stream |
| Does the next waiter get the row with its lock? | Yes, and it needs no new snapshot |
| Could a cut go as soon as something contested waits on it? | At the target 12,000 such commits come each second, so something always does |
| Can waiters that will all be refused be answered together? | Checkouts are, by one change of the row. Each refund has asked for the lock itself, and so must have it alone |

## Not built

| | would gain | why not |
|---|---|---|
| A waiting refund takes its second seat and its order with the first seat | One round trip of the slowest refunds, or a tenth of the p99 | Those would be locks that no client has asked for, held between statements. `NOWAIT`, `SKIP LOCKED` and the search for deadlocks would each have to recall them |
| A checkout that will find its seats sold takes no lock | A sixth of a pair's time on a bad day | Its lock request travels beside its read, and the grant is what proves that read |
| A preview has the holder's other rows too | The lookups of a waiting refund's second seat and order, which on real machines take longer than the lock beside them | The simulator's lookups and locks take equally long, so it could not have judged it |
| A waiting checkout is never next in line | The hand-over's 0.8 ms | Refunds would pass it even when the seats are free |
