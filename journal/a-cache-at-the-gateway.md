# A cache at the gateway

**The problem.** Ordinary applications read a few small tables again and again, through indexes and joins, and each step of that was a round trip to storage.
**The decision.** A gateway subscribes to the tables that it reads most, keeps their recent versions, and answers from them at any snapshot that its stream has reached.
**The number.** A Rails-style shop went from 627 checkouts a second to 1,450, and sysbench from 1,889 transactions to 3,176.

## Why it is never stale

A snapshot is an epoch, and the stream says through which epoch it is complete. So the cache gives the answer that storage would give, or none. It needs no
invalidation, no lease and no clock, and no writer waits for it. A gateway whose cache is behind or cut off reads from storage, as it did before.

It holds whole runs of keys, so it knows what is *absent* too. That is what scans, unique indexes and foreign keys ask. And since it has every recent version, it can
confirm a [refresh](claims.md) by itself, which takes a round trip out of each hand-over of a contested row.

## What it gained

Goodput at the best of 16, 64 and 256 clients, on one quiet machine with 32 cores. These are single runs of 2 s, of 13b5dfe without the cache and with it.
The second also has a cheaper `SKIP LOCKED`, which `storefront` uses.

| | without | with | | PostgreSQL |
|---|--:|--:|--:|--:|
| `storefront` | 627 | 1,450 | 2.31 | 1,626 |
| `sysbench` | 1,889 | 3,176 | 1.68 | 7,280 |
| `tpcb-like` | 15,333 | 20,528 | 1.34 | 4,338 |
| `seats` | 20,914 | 26,998 | 1.29 | 18,065 |
| `auctionmark` | 14,254 | 17,112 | 1.20 | 18,424 |
| `smallbank` | 18,403 | 21,244 | 1.15 | 17,327 |
| `box-office` | 905 | 1,018 | 1.12 | 1,650 |
| `simple-update` | 23,496 | 23,526 | 1.00 | 20,384 |
| `select-only` | 140,138 | 133,123 | 0.95 | 149,985 |

## The options

Only the last was built.

1. **Keep rows, and ask storage whether they have changed.** That saves bytes, and the round trip is what costs.
2. **Subscribe to single hot keys.** It suits the on-sale's one inventory row. But it cannot say that a key is absent, and every change of the set is a message to the routers.
3. **A storage replica beside each gateway.** Each would apply every write of the cluster, so writes would stop scaling.
4. **Subscribe to whole tables, and fill in the runs of keys around misses.** The subscription seldom changes, and memory goes only to what is read.

## Which tables

The cache has since come to follow [hot parts](hot-parts-in-the-cache.md) of other tables too.

Following a table costs its whole stream, at every gateway that does so. So all gateways together may be sent 250,000 changes a second, and a table that is written much more
often than one gateway reads it is not followed. With 45 gateways that leaves the small tables that seldom change. It also leaves out the hot event's counter at the on-sale's target rate.

That was not strict enough. On 13 gateways the cache slowed the on-sale: one of them brought in 1.3 million rows for 96,000 hits, and routers worked 60% more. So the limits now shrink with the number of gateways.
On one machine the on-sale's peak made 7,972, 8,487, 8,733 and 8,584 commits a second with the cache, and 8,328, 8,059, 8,944 and 8,939 without.

A huge table that is read at random would only churn. Each miss pays for 4 KiB of filling, so that at worst doubles the cost of its lookups, and the table is soon given up, each time for twice as long.

**A wrong guess.** We first judged that by hits alone: memory so far, over the share of lookups that hit. One `count(*)` over an event's 20,000 seats then missed 20,000 times at once,
and a table of 40 MB was given up as huge. Now it also counts how often a fill runs into the table's end or into cached rows, which a burst does not distort.

The same count told a small table, which was then brought in whole, until that [went for want of a measured gain](a-few-base-times.md#what-went). Filled by misses alone, a table needs about a thousand lookups to meet nearly all of its 256 buckets.
At 100 checkouts a second, a trace still showed a dozen lookups at storage in each checkout after ten seconds.

## What holds it to the truth

Half of the simulator's seeds give gateways a cache, with tiny limits and a feeder that is cut off with its gateway or apart from it. The oracle checks each row and page where the client
gets it, so it does not care where they came from. Seven planted bugs each take one rule away, and each was caught within 30 seeds.
