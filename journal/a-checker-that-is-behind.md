# A checker that is behind

## The problem

On 104 machines [peak collapsed](hand-overs.md#when-the-queues-cannot-keep-up), and with it the three quarters of the sale
that never touch the hot event. Clients also saw 211 deadlocks, although peak takes its rows in order. `contention` shows both,
once a checker costs 3 µs a message. Next to nothing commits, and two seeds of three end with 80 and 163 deadlocks.

Nothing limited what gateways sent to one checker. Its inbox grew, so checks missed their deadlines and were made again,
and renewals came too late. Whatever else needed that checker waited with the hot event, until no connection was free.

## Deadlocks that were not

There were two causes. Each now has a test, in which the old code gives 40P01.

- **A lost claim was queued for again.** A refund that had lost its first seat found out at commit, and queued for it while
  holding the second. A checkout held the first and waited for the second. The cycle was real, but of our own making.
  Such a commit now fails at once with 40001, as [the documents](../docs/isolation.md) always said. It also cannot go round for
  ever any more, so the rule that gave only a row's first wait free of charge is gone.
- **A chain can be out of date.** A transaction that lost or left its place, and queued again, stood behind one whose chain
  still named it. That needs no fault: a rollback to a savepoint will do. Now a cycle must appear twice over in the chain,
  which takes a real one. A review found that the chain of a deadlock that has just ended passes that test, so it must also last 200 ms for each member.

With these fixes and nothing to prevent the collapse, three collapsed runs had 0, 0 and 1 deadlocks. We did not trace that one.
It may be two deltas that had both fallen back to exclusive claims.

## Fewer messages

- A claim sent beside the read used to be told "blocked", and was then made again. A transaction's first claim now waits
  in the queue from the start.
- A refusal gave back its rows, and then its lease. Now the lease goes with the last row.
- Claims and refreshes share one way of asking, in which any reply counts, however late. A check that comes after its deadline
  now doubles the next deadline, as a void attempt does.

At 150,000 commits/s and 4.5 ms, the hot checker gets 199,000 messages a second and sends 137,000. It was 260,000 and 180,000.

## A window for each checker

That only moves the cliff. So a gateway counts the questions that a checker has not yet read. It allows 8, and as many as the
checker has lately read in 80 ms. Beyond that, a transaction that has no place anywhere reads first, and if it still wants the row
it waits in the gateway. A waiter stops counting at [the gate](admission.md), so it keeps nobody else out.

A full window pings the checker, which says whether it is behind: whether turns of 2 ms or more took half of its last 100 ms.
While it is, the 80 ms are halved in each period, down to 10. So a checker that is only far away holds nobody back.

Thousands of commits a second, with 150,000 offered, processes frozen 1% of the time, and three seeds. Some offered commits are
always refused, because the seats are sold. *Others* are the checkouts for other events.

| round trip | µs a message | commits before | after | others' p99 before, ms | after |
|---|---|---|---|---|---|
| 4.5 ms | 2 | 127, 120, 119 | 134, 136, 135 | 141, 335, 531 | 89, 87, 88 |
| 4.5 ms | 3 | 63, 64, 63 | 117, 118, 117 | 6,300 in each | 518, 400, 484 |
| 4.5 ms | 5 | 5, 3, 6 | 56, 57, 56 | over 12,000 | about 7,400 |
| 14 ms | 2 | 104, 105, 104 | 117, 119, 118 | 1,487, 1,566, 1,611 | 232, 230, 230 |
| 14 ms | 3 | 0, 0, 20 | 111, 113, 111 | over 11,000 | 596, 593, 707 |
| 14 ms | 5 | 0, 0, 0 | 50, 51, 50 | none ended | 7,800 in each |

No run after the change had an error of any kind. The rows at 14 ms use the [earlier command](hand-overs.md#when-the-queues-cannot-keep-up).
The later runs also have a commit path that is shorter by half a round trip. **This is proved in simulation only.** No real checker has been saturated since.

## Wrong guesses

The first window could starve its waiters, as a review showed: claims that need not wait took all of the room, and a free row took
29 s. Now 8 are let in for each round trip regardless.

Each figure below is one run at 14 ms and 3 µs, before the second release was removed.

- **That a window would be enough.** With 16 questions and 50 ms it made 34,000, against 4,000 with none. `FOR UPDATE` needs its
  turn even at a row that it then leaves alone, so a queue moves by one for each round trip *to the checker*. A lag of 50 ms made
  the queues grow without end, and their waiters' questions took most of the checker. A lag of 25 ms, and waiters that back off, made 70,000.
  Waiters that ask only every 3.2 s while the window is crowded made 99,000.
- **That waking waiters at more than one change would empty the queues sooner.** It made 31,000, for the same reason.
- **That the gateway could tell by itself** (`85509d4`). That window allowed the time of a lookup and 15 ms. It did better at 4.5 ms and 3 µs, with
  120,000 and the others' p99 at 186 to 292 ms. But on real machines a checker can answer in 25 to 50 ms while its thread is mostly
  idle, and an idle one 30 ms away was held to 480 first claims a second from each gateway thread.

## The price, and what is left

A checker that answers in more than 80 ms is throttled, whatever the reason. One that is behind is noticed only once it is that slow.

A deadlock takes one more round of the cycle to find: about 4 s for a ring of ten. A waiter that holds nothing may ask only after 800 ms, or 3.2 s in a crowd,
and so long can a lost reply go unnoticed.

Far beyond the checker's capacity the others still wait, as the rows for 5 µs show. The benchmark's clients share their
connections among all events, and a request that waits holds one. `SKIP LOCKED`, `NOWAIT` and `lock_timeout` pass the window.

The checker's own time is mostly cache misses. Under `bench hot`, finding a key's slot is a fifth of it and the traces of
forgotten changes are 8%. We changed neither.

## The limit overshoots

A crowd's limit doubles with each round trip until the checker says that it is behind, and the checks that follow the claims are not limited at all. The story of a thousand buyers at a checker that takes 1 ms
for each message passed only by its timing. With the crowd's start shifted by up to 95 ms, the checker lost its seat in 29 of 40 runs. It now says so a turn sooner, and the gateway acts at once. That leaves 16 of 40.
