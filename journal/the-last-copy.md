# The last copy

**Problem.** A storage replica that found a bad block deleted the file, or its whole store, and then asked its peers for the rows. With one replica away and one flipped bit on each of the others, [all rows were lost](bugs/the-last-copies-were-erased.md).

**Decision.** Give up only the keys of the bad block, and go on serving. Delete the rest of the file once a peer has read its own copy from its disk and made it durable.

**What decided it.** Only a design that keeps sound blocks online lets damaged replicas repair each other. With a different bad block on each of three replicas, all 4,000 rows of the test come back on all three, with no operator.

## Options for storage

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Rename the damaged store, and start afresh | Nothing is destroyed, but with two damaged replicas nothing is online either. It remains the fallback for a store that cannot be opened, or whose bookkeeping is unreadable |
| Ask the peers whether they hold the range, and then erase | They say yes until somebody reads their bad block, and that somebody is our repair |
| Copy all readable rows into a new local store | It needs no peer, but twice the disk, and the node is away for as long as that takes |
| Write a valid empty block over the bad one | It depends on the inside of RocksDB's table format |
| **Delete the block's keys as a range, and keep the file** | Chosen. RocksDB's reads jump over a range deletion without touching the older blocks below it. Compaction does not, so it is off meanwhile |

## How it works

1. **Find the keys.** RocksDB names the file and not the keys. So the failed read is repeated, and seeks around its last key bisect the bounds. The range takes in two readable keys on each side,
   since a scan jumps only once it stands on a deleted key.
2. **Fence them off.** They are deleted and no longer held, and the copier fetches them like any others. A bad block in the change log or the row log costs only the epochs up to it, or in it.
3. **Find another copy.** A peer checksums the rest of the file's keys from its disk, and reads its row log if ours would go too. If that meets damage there, we still have those rows, and it fetches them from us. Then the peer says that its copy is durable, as far as ours is.
4. **Delete the file,** and copy its rows again. RocksDB will not delete a file of level 0 alone, so that costs the whole store, as it did before.

Two damaged replicas could each rely on the other. So one with a file in quarantine vouches only to lower ids, and forgets who has vouched to it when it does.

## Logs

A log's segments beyond a damaged record stay until the replica has caught up. If its log is then as recent as they were, they go. Otherwise they are renamed, and left to an operator.
Nothing joined the sound parts of two damaged logs, [until later](bugs/damaged-logs-were-not-joined.md).

## What it costs, and what is left

- A repair first reads the file's keys at a peer, one page at a time, and waits for one flush there. For a file of level 0 that is the whole store, with no compaction meanwhile. This has not been measured on a large store.
- A block of a small new file can span many keys of older files, and they are all given up with it. If two replicas' blocks overlap and there is no third, those keys are refused.
- A bad block in the row log costs its whole epoch. If that happens to one epoch on every replica, the slots that need it are lost.
- A store that was set aside is kept, but nothing reads it. If it has the only copy of some rows, there is no tool to get them out.

## Runs that failed

| run | cause |
|---|---|
| `simulator 454`: the row log was gone. `simulator 603`: a dead node was never removed | A fault of the first version. A replica stopped logging a whole range for one fenced key, so with damage on all three nobody logged it, and a slot was lost or stuck. It now goes on logging the keys that it still holds |
| Two mutants of the quarantine survived 1,000 seeds each | The simulator's damaged file had only the damaged key, so to delete it early lost nothing. It now spans a range or the store |
| `damage_anywhere_in_a_table_file_is_repaired` had a scan refused | The new test took a store that had just been erased, and so had no ranges yet, for a repaired one |

The first seed that caught each mutant, when they were written:

| mutant | seed |
|---|--:|
| An unknown record is skipped, an undecodable one is taken for torn, or a reloaded store is taken to be durable | 12 |
| A replay believes the page cache | 13 |
| The files beyond a damaged record are removed at once | 22 |
| A damaged file is deleted before any peer has shown a copy | 29 |
| A peer vouches for rows that it has not read | 52 |
| Damaged replicas rely on each other | 454 |
| [The replicas that trimming has counted on are dropped](bugs/a-range-dropped-the-replicas-that-had-flushed.md) | 709 |
