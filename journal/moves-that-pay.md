# Moves that pay

**The problem.** During [the sale over 3 TB](the-sale-over-three-terabytes.md), placement moved hot ranges all the time, and stores copied 38 MB a second. Each copy arrives with a cold cache.
**The decision.** Beside readers, a move that only tidies waits in proportion to its size, and a move for load may cost no more than the reads that call for it.
**The number.** In placement's model, a sliver that a burst has displaced stays through the sale, and 21 late stores of 48 move nothing. A hot event is spread as quickly as before.

The counters of that sale say which moves they were: two `moves_for_merging` a second, and none for load. So the steady sale was undoing what the overloaded rounds before it had done.

| cause, from reading | cure |
|---|---|
| The reads of a store that answered late or lagged counted as none, so the mean fell and the others looked hot | The mean is over those that were heard |
| A store is congested only every other moment, since gateways then send it less, and it was given copies in between | Congestion counts for three rounds |
| When most stores are full, the counts show what gateways let through, and not the demand | The limit for being hot is then twice as high. A range with a quarter of the traffic is far above that |
| A store at 1.6 times the mean shed megabytes at once, though on 32 machines it was a tenth busy | Each read above the limit earns 512 bytes. That is a read's 30 µs at the 60 s that a GB on disk takes by pages, and was not searched for |
| Slivers moved back 60 s after a burst, all at once, whatever was going on | While the tier is read, and for a minute afterwards, they wait a minute more for each MiB, up to half an hour. So does a modest difference in size |
| A trio that is behind with a load looks empty, and was given ranges on top | While a tier grows by a thirty-second in ten seconds, only a node with few keys or half as much again as the mean counts as uneven |

Moving only off stores that are congested was considered and not built. It would leave a hot event on one trio until that is full.

## An index filled the hot disks

In a rehearsal with 179 million orders, the index of accounts had been busy for long enough to earn the hot tier, and its 5.4 GB fitted the 12 that the tier allows. The move waited for a repair, and then filled three disks of 25 GB.
The first guess was a wrong measurement of the orders, and the topology showed that those had stayed cold. A hot machine borrowed 5 GB, logged that its engine had refused lent files, and copied 8 GB more by pages, which a small store hardly compresses. That does not account for all of the 21 GB that it then held.
Placement then moved ranges off the full disks, and filled cold ones, because each store was given as much as its whole machine had room for.

A table now counts three times when it is to enter the hot disks, and so does any copy that can wait. All copies to a machine's stores count against its one disk.
