# Hot parts in the cache

**The problem.** [The gateway's cache](a-cache-at-the-gateway.md) served nothing in the sale on many machines: 11 gateways filled 28,568 rows a second for 19 hits, and 72 filled 18,143 for one. It followed only whole tables.
Meanwhile an eighth of all reads, and the lookups of every contested checkout, went to one range, and so to one thread of one store.
**The decision.** A gateway also follows single *parts*, which are one table's keys in one bucket. It finds them by counting the misses that repeat. The same count keeps it from trying a table that is read at random.
**The number.** On 32 machines at 58,000 commits a second, the caches answer 153,000 lookups a second in place of 61, from the sale's first second on. Storage gets 13.5 lookups for a commit in place of 15.7.

## What the lookups of a commit are

These were counted by table, on a patched build without a cache.

| | lookups | needed |
|---|--:|---|
| Ten reads: four seat maps, four wallets, one list of orders, one inventory row | 10.0 | Yes. A list's orders add more as they come to exist |
| Two seats, by key, for each of 1.25 attempts | 2.4 | Yes. One scan would be fewer lookups, and dearer |
| The wallet | 1.0 | Yes |
| The inventory row and the order's id, which are fetched ahead | 2.2 | 0.2 are for checkouts that are then refused. They save the others a round trip with their seats locked |

So nothing was removed. Equal lookups at one snapshot share a request within a thread, and not across threads. To merge those too would gain next to nothing: by our estimate a gateway's cycle of 8 ms has 36 lookups of 400 seat maps at the target.

## The options

| | |
|---|---|
| **Follow a table's bucket.** Built | The bucket's other events add about 1% to its stream. It needs no new message, so it works beside 0.5.0 |
| Follow a prefix of keys | Saves that 1%, and the cache would have to know where a column ends |
| Ask storage in each cycle what has changed | The same bytes, from the very thread that is to be spared |
| Have routers add up an epoch's deltas to one row | They send each delta now. It would save a third of this stream, and needs a new message. Not built |

## The rules

- **A miss is a repeat** if its key is among about the last 65,000 that missed. All threads share 128 KB of fingerprints for that.
- **A part is hot** once its hits and repeats, times the number of gateways, reach about 2,500 a second. Nobody waits for a turn to follow it. Only a repeat is filled, so the bucket's cold events stay out.
- **It may change more often than it is read.** At the target, one of 42 reading gateways takes in 21 changes of seats for each seat map. That saves no processor time. It moves the time from one thread to many.
  So a lookup is worth from 4 changes up to 64, as the cluster's demand for the part grows. A cache whose stream is late has few hits, and so gives the part up.
- **The routers' cost has two bounds.** A part's changes go to the first gateways only, as far as about 5 million a second last, at 45 bytes each. And beyond 19 gateways, those that only read take the stream in strides, so that they get about 10,000 batches a second in all.
  Such readers wait for their cache for two cycles longer than others.
- **A table is not tried whole** if its misses repeat so seldom that it cannot fit. Up to four gateways still make the first trial without that evidence, so that an application's tables are cached as soon as before.

## What each change gained

| change | where | before | after |
|---|---|--:|--:|
| Hot parts: hits for a commit | 11 gateways on loopback, 3,000 commits a second, 5 million seats | 0.30 | 1.89 |
| … | 32 machines, 13 gateways, 120 million seats | 0.00 | 2.6 |
| No trial without repeats: rows filled for a commit | That loopback cluster, with a first, more hopeful form of the rule | 21.3 | 9.2 |
| … rows filled in a usual second | 32 machines | 68,000, as a mean | under 20,000, and mostly under 5,000 |
| A pause no longer makes a table look quiet: rows filled in a later sale's first second | 32 machines | 1,400,000 | Only its unit test has run |
| Strides, and the longer wait | 40 gateways of which four had traffic, with round trips of 2 ms | Not run | 2.3 hits for a commit, and no wait in vain |

On the 32 machines the caches took in 505,000 changes a second, or 39,000 each, which kept each feeder's thread 7 to 11% busy. A third of that is applying and trimming versions. Trimming a key twice a second, and not after each change, might save 0.015 cores, and was not built.

**72 gateways are not shown.** One busy machine could not carry them at a rate at which any part is hot: at 2,000 commits a second nothing was followed, and nothing was filled. At 3,000 the machine's load passed 150, and the clients timed out waiting for snapshots before the sale began.
For the target's ratio of changes to reads there are only unit tests, and the bound of 5 million changes is a guess at what two routers can send.

## What it costs applications

These are 32 clients on eight cores, beside 24 overloaded ones, with builds that had no recorded profile. The later builds also have others' changes.

| | before | after |
|---|---|---|
| `storefront`, checkouts a second, in turns | 317 / 254 / 280 / 302 / 285 / 285 | 332 / 264 / 291 / 287 / 330 / 266 |
| `sysbench`, transactions a second, in turns, with the final cache | 1,235 / 1,076 / 1,174 / 1,102 / 1,045 / 1,108 / 1,188 / 1,185 | 1,074 / 1,088 / 1,043 / 1,059 / 1,130 / 1,050 / 983 / 1,171 |
| `sysbench`, at the same moment on the same cores: commits | 3,619 / 3,126 / 3,423 / 3,354 | 3,337 / 3,392 / 3,274 / 3,206 |
| … and the gateway's µs for each | 3,421 / 3,539 / 3,336 / 3,503 | 3,263 / 3,376 / 3,375 / 3,521 |

**In turns, `sysbench` was 6% slower,** and as much in eight pairs with earlier forms of the change. Two further pairs, outside the benchmark's script, had it 15% quicker. At the same moment the builds are within 2%, and their caches hold the same tables and no hot part.
So we found no cost, but only a quiet machine can rule out a few percent.

## Wrong guesses

- We took the hot range's share to be a quarter of the reads. Half of that quarter is wallets and orders, which are spread.
- We took the estimate of a table's size to be enough against trials. In a sale's first moments it has too few misses, so a table now has to show repeats first.
- And it faded while the traffic paused. The tables of the sale then passed for quiet ones, and every gateway met the next sale following all of them. The counters of the 32 machines showed that, and no run on loopback had a pause.
- We first counted every lookup by its bucket. That is up to 256 entries for each table in each report, so now only repeats and a hot part's hits have one. Its gain was lost in the noise.

One thing was seen and not traced. Among four gateways over a history, hits fell by half for the last 30 s of a sale while the streams went on. A late stream would explain it, and `gateway_cache_vain_waits` now shows that.

## What holds it to the truth

Half of the simulator's runs with a cache now follow only single parts. Three further mutants were planted by hand. A hot part without its stream fails within 5 seeds, and a stream that skips ahead although a part stays within 41.
A hot part that is not told of its emptying survived 400 seeds of the storm and 300 of `files`, so a unit test catches that one.
