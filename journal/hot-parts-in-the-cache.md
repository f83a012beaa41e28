# Hot parts in the cache

**The problem.** [The gateway's cache](a-cache-at-the-gateway.md) served nothing in the sale on many machines: 11 gateways filled 28,568 rows a second for 19 hits, and 72 filled 18,143 for one. It followed only whole tables.
Meanwhile an eighth of all reads, and the lookups of every contested checkout, went to one range, and so to one thread of one store.
**The decision.** A gateway also follows single *parts*, which are one table's keys in one bucket. It finds them by counting the misses that repeat. Among many gateways the same count keeps it from trying a table that is read at random.
**The number.** On 11 gateways, the cache answers 1.9 lookups for each commit, of the 2.1 that are about the event on sale.
