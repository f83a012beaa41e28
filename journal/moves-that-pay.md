# Moves that pay

**The problem.** During [the sale over 3 TB](the-sale-over-three-terabytes.md), placement moved hot ranges all the time, and stores copied 38 MB a second. Each copy arrives with a cold cache.
**The decision.** Beside readers, a move that only tidies waits in proportion to its size, and a move for load may cost no more than the reads that call for it.
**The number.** In placement's model, a sliver that a burst has displaced stays through the sale, and 22 late stores of 48 move nothing. A hot event is spread as quickly as before.

The counters of that sale say which moves they were: two `moves_for_merging` a second, and none for load. So the steady sale was undoing what the overloaded rounds before it had done.

| cause, from reading | cure |
|---|---|
| The reads of a store that answered late or lagged counted as none, so the mean fell and the others looked hot | The mean is over those that were heard |
| A store is congested only every other moment, since gateways then send it less, and it was given copies in between | Congestion counts for three rounds |
| When most stores are full, the counts show what gateways let through, and not the demand | The limit for being hot is then twice as high. A range with a quarter of the traffic is far above that |
| A store at 1.6 times the mean shed megabytes at once, though on 32 machines it was a tenth busy | Each read above the limit earns 512 bytes. That is a read's 30 µs at the 60 s that a GB on disk takes by pages, and was not searched for |
| Slivers moved back 60 s after a burst, all at once, whatever was going on | While the tier is read, and for a minute afterwards, they wait a minute more for each MiB, up to half an hour. So does a modest difference in size |
| A trio that is behind with a load looks empty, and was given ranges on top | While a tier grows by a thirty-second in ten seconds, only a node with few keys or half as much again as the mean counts as uneven. That was [not enough](#an-even-load-was-evened-out) |

Moving only off stores that are congested was considered and not built. It would leave a hot event on one trio until that is full.

## An index filled the hot disks

In a rehearsal with 179 million orders, the index of accounts had been busy for long enough to earn the hot tier, and its 5.4 GB fitted the 12 that the tier allows. The move waited for a repair, and then filled three disks of 25 GB.
The first guess was a wrong measurement of the orders, and the topology showed that those had stayed cold. A hot machine borrowed 5 GB, and also copied 8 GB by pages, which a small store hardly compresses.
Why it did both is not known. The second guess was that its engine had refused the lent files, but the logs have only four refusals, and two ranges whose changes no peer remembered.
Placement then evened out sizes for minutes, beside an audit whose snapshot probably kept what each move had deleted. The hot disks ran out, and so did the cold ones that ranges fled to. Each store was given as much as its whole machine had room for.

A table now counts three times when it is to enter the hot disks, and so does any copy that can wait. All copies to a machine's stores count against its one disk.

## An even load was evened out

The second load of 3 TB took 287 s. Most stores had their files after 155 s, but placement moved about 160 GB for size meanwhile and 435 GB in all, and disks filled. The rule above had two holes, as the samples show:

1. **It let a quick store count as too full.** After 35 s, a few ranges went from the trios that were ahead to those that were behind. A range that moves then also brings its rows that are yet to come, so the slowest trios got the most files, and the quickest ended up short.
2. **It took the load for over while the last trios were still loading,** since the tier as a whole no longer grew by a thirty-second. About 180 moves began within seconds, some of them to those trios.

The first guess was that a giver still looks full until compaction frees its space. It does not, since a store tells only the sizes of the ranges that it keeps. But that space does come back late, and each giver rewrites its files, so the moves cost disk at both ends.

A tier now counts as being loaded while it grows by a thirty-second of *one node's* data in ten seconds, and for a minute more. Meanwhile only a node with under half its share of the keys, or one that is too full by half and short of room, is acted on at once.
Any other difference has to last for up to half an hour. The price is that a lopsided load, or a cluster that always grows that fast, is evened out later, and a new node then waits at half its share.

In the model, with two quick and two slow trios of 32, the old rule moved ranges and this one moves none. **It has not run on real machines.** The moves during the sales were not traced. They followed this imbalance and the crashes of full stores, and the model does not free space late.
