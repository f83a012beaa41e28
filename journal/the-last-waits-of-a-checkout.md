# The last waits of a checkout

**The problem.** A checkout is down to four round trips, but each can be stretched: by the stream, by a busy journal, or by a checker that is nearly full.
**The decision.** A first statement begins at an epoch that the stream has had time to bring. A gateway compares the backlogs of two journals. Placement judges a checker by its processor time too.
**The number.** Behind slow routers a lone refusal takes 2.5 ms in place of 3.2, **and a checkout gains next to nothing.** Beside a journal that slows down by degrees, 58 of 4,000 appends queue in place of 1,482.

Every figure here is simulated. The tables are from `contention --ordinary-role --round-trip-micros 6000`, one run each, as p50 / p99 in ms.

## An older tentative snapshot

A gateway hears of a cut when the routers do. So a read or a check at that epoch races the stream, and waits if a router is slow. Any epoch is safe, since the grant proves it.

| tentative epoch | a lone refusal, mean, fast network, all routers starved | other checkouts, all routers starved | refunds |
|---|--:|---|---|
| The newest | 3.18 | 44.6 / 50.6 | 63.2 / 100.3 |
| Older by half a usual lookup | 2.72 | | |
| Older by a usual lookup | 2.85 | 44.3 / 50.6 | 62.6 / 102.3 |
| Older by two | | 44.4 / 50.6 | 63.2 / 103.3 |
| **Older by the lag of the gateway's own stream** | 2.55 | | |

The last was built after [the beat](the-beat.md), and compared afresh over 32,000 commits. Other checkouts had 46.7 / 53.0 with it and without. Refunds had 63.2 / 103.8 with it, and 62.4 / 103.7 without.
The p99s of all commits and of all refusals were each about 1 ms worse with it, so on contested seats it may cost a little.

**We had expected a checkout to gain the whole lag.** It pays that once either way. If its first statement does not wait, its second asks all the sooner about the fresh snapshot, which storage has not reached either.
Only a transaction that ends with its first statement's keys gains.

To spare the second wait too, the predicted rows would have to be read at the older epoch, and be proven by the early grants. Rows of two epochs would then be in one transaction, and whoever has just
inherited a seat needs the newest anyway. That is not built. Nor do replicas report their positions: the gateway's own stream comes by the same routers, and needs no further field in any message.

## A refund stays at five round trips

Its trace shows three waits before the commit: the first seat's lock, the second seat's, and the order's. The order's lock could be asked for beside the second seat's.
But that statement returns a row, so [it needs a round trip of its own](the-revoke-waits.md) anyway, which today runs beside the lock.

## The less busy of two journals

| choice | other checkouts | messages for each commit: between replicas, and to routers | p99.9 of commits, with leaders paused for 1% of the time |
|---|---|---|--:|
| One leader beside each gateway | 41.7 / 47.6 | 4.14, 3.28 | 141 |
| Two, staying with one for a quarter of a second | 41.6 / 47.4 | 4.35, 3.35 | 110 |
| Two, and each turn the one with fewer unanswered appends | 41.5 / 47.4 | 4.87, 4.00 | 122 |

These fans still prepared each statement anew. **The obvious rule costs 12 to 20% more messages, and gains nothing.** The journal that is not in use has no unanswered appends, so the two take turns, and every batch is half as full.
Its code is [kept as a patch](patches/fewest-unanswered.patch).

So only a *backlog* counts: appends that have waited half as long again as the quicker journal takes. Calm journals have none, and the gateway stays. The test in `journals.rs` makes each of two journals slower by degrees.
With the comparison, 58 of 4,000 appends take over 10 ms, and without it 1,482. The first form of that test showed no gain (16 against 17). Its spells rose half as fast and lasted exactly two reviews, so that a review always came in time.

## A hot bucket on a slow checker

A bucket was divided from 40,000 requests a second. A checker that fills sooner never shows that rate, since its gateways hold the rest back. It now also counts as nearly full once it works for half of its time.
Reading the rule showed a second fault. A divided bucket was joined again after a minute if every *checker* was calm, although the whole bucket would fill one at once. A sale of two minutes could have met that.
Both are tested against placement's model of a fleet only.

## What ordered serials cost

Round trips, counted from outside at 40 ms on a crowded machine, so each may be high by half of one. A *later* statement follows an `UPDATE` in its transaction.

| | an ordinary role | the first superuser |
|---|--:|--:|
| A lone insert with a serial | 4.3 | 4.3 |
| A later insert with a given key | 4.4 | 4.4 |
| A later insert with a serial | 5.6 | 5.6 |
| The same, with `RETURNING` | 5.9 | 6.0 |
| A later query by key | 4.8 | 3.9 |

A serial costs such a transaction one round trip more than a given key, since nobody can check the key before it is drawn. The on-sale has no serial.
The last row is what [rights still cost](the-revoke-waits.md#what-is-left-to-pay): the superuser's query was presumably answered by the cache.

## What failed

The model of contention gave the same figures, to the digit, for every tentative epoch. Its fans prepared each statement anew, which takes the snapshot at once, so none had ever had a tentative one. With `--ordinary-role` they now prepare once.

The unit test of the settled epoch failed at first, since it asked at the very instant of a cut, and no lag is measured as less than a microsecond.

Fifteen hosts on a network of 7 ms could not be measured on eight shared cores. With the target's contention, 681fe0ad had a median of 6.8 s for writes. With a tenth of the reads it had 451 ms, and e0bd83f0 had 1,933. Every audit was clean.
[On 32 cores](the-revoke-waits.md#counted-from-outside) the p99 was about 90 ms.
