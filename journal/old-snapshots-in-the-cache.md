# Old snapshots in the cache

**Problem.** With ten times its clients, `sysbench` keeps a tenth of its rate on 32 cores. On three busy cores, half of such a crowd's lookups went to storage although the cache had their rows.

**Decision.** Each key knows how far back it is remembered. Versions are still kept for only half a second.

**The number.** None for the crowd, which made 484 transactions a second before, and 483 and 472 after. **That collapse has [another cause](applications-on-32-cores.md#why-some-are-behind).**

## What was wrong

A bucket's part of a table had one epoch, before which it answered nothing. To forget one version of one row raised it. So in a table that is being written, a transaction older than half a second had no cache at all.

## The options

| | result |
|---|---|
| **An epoch for each key.** The part's own then speaks only for absent keys, and rises only when a deleted key is forgotten | Kept. It costs eight bytes a row |
| [Also keep versions for eight seconds](patches/longer-cache-retention.patch), while there is room | Not kept. Deleted rows stay as long, and a job queue has them all at its head |

The two were measured only together. With 1,280 clients on those three cores, the lookups that went to storage fell from 49% of a whole run to 0.4% of four seconds late in one. The rate did not rise.
Looks at a queue, beside up to 1,500 jobs a second, fell from 2,719 a second to 969. `storefront` fell from 1,986 checkouts to 1,470, although the second run was a superuser's. Each is one run.

## Our wrong guess

We took the collapse on three overloaded cores for the one on 32, since both were of the same workload, and kept the change before it had run on 32. The tests passed, because none counts what a look at a queue passes over.
