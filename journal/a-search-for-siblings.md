# A search for the siblings of a bug

**Problem.** [A delta was applied twice](bugs/a-delta-was-applied-twice.md) on a path that the simulator never ran, since its engine did at once what the real one does on another thread.
**Decision.** Before 0.4, a review read the code that only real threads, files and sockets exercise, and stressed it on real clusters.
**The number.** It found no lost commit and no wrong answer, and one sentence of the manual that promised too much.

## What was read

Of each piece it asked what happens if the other thread is slow, fails, or finishes between two turns.

- Storage: the index, the store, the reader, the copiers, both logs, holds, the quarantine and the engine on RocksDB. Left out were the verifier, the engine in memory and a few small files.
- The gateway's cache but for its policy, the log files of consensus, the conveyor, and the runtime's rings, frames and circuits. The switch itself was not read.
- The continuous backup, the restore and the standby, but not the archive's format.
- The changes to the product from f78fcee7 to 58fb45a3.

## What was tried

The programs were throwaways, and are not kept. They ran on several builds with the delta's fix, on three starved cores. None ran on the release's own binary.

Three writers each kept an exact model of one table. They made deltas, upserts of up to 19 MB, rows of up to 6 MB, deletions, truncations and indexes. They checked reads at either gateway, and at snapshots of up to minutes ago.
Stores had 32 MB, and every few seconds a process was stopped or killed. Each run took 200 to 480 s, and ended with `verify`.

| beside that | commits | also equal at the end |
|---|--:|---|
| A slot, and `scale` | 2,179 | |
| Faults of every role | 648 | A PostgreSQL subscriber, a standby and a restore |
| Changes of schema, a queue, a slot and two shards | 1,058 | |
| Changes of schema, a queue, READ COMMITTED, and faults of every role | 764 and 411 | A standby and a restore |
| Loads in key order, and `scale` | 1,458 | |
| Loads, a slot, and damaged files | 792 | |
| Changes of schema, a queue and a slot, with `scale` and without | 1,677 and 1,717 | |
| Two shards | 573 | A PostgreSQL subscriber |
| Changes of schema, a queue, a slot, and faults of every role, on an optimised build of 58fb45a3 | 1,099 | |

No read differed from its model, the replicas agreed, and no process died by itself.

| other trials | outcome |
|---|---|
| 4,900 trials of a change of schema beside a clashing transaction, judged by PostgreSQL's two serial orders | Eight failed, on a build without [this fix](bugs/a-migration-overlooked-the-writers-of-partitions.md), and all in the way that it describes |
| 11,800 joins of views that have subqueries, beside PostgreSQL | Equal, but for 756 that were refused with 0A000 |
| 587,000 reads at snapshots up to 25 s old, most of them from the gateway's cache | All right |
| 3,100 statements that shift and swap rows under exclusion constraints | A PostgreSQL subscriber applied them all |
| 41 trials of a staged load beside a clashing write | **Unfinished** after 280 s, with no failure until then |

Power was never cut, and all files were in memory, so none of this tries a sync.

## What it found

The manual said that a load is staged whatever `statement_memory_limit` is. But an `INSERT … SELECT` of 50 MB gets 53200 at a limit of 64 MB, as it does on e0bd83f0. At 128 MB, one of 120 MB is staged. The manual now says so.

## Wrong guesses

Each of these looked like a fault, and is not.

| suspicion | why it holds |
|---|---|
| A slow fill brings back a row that was deleted and swept meanwhile | Sweeping needs a flush, and a fill of an earlier snapshot is dropped |
| A wipe is flushed over a copied file | No file is ingested under a wipe, or during a flush |
| The row log finds rows that were written ahead | It reads at a stamp before its epoch's |
| A row that came and went leaves an older one in the engine | Only a complete block calls a key absent, and no block is taken for empty under a wipe |
| An old reader trusts a block whose deletions were swept | Sweeping raises the stamp from which the block is complete |
