# Levelling off: bounded is not the same as flat

In half an hour at a steady rate, storage's memory and the journals' disk kept rising. We had explained both as budgets
that were still filling, and left it there. That was true, but the budgets were filling with nothing of use, and an operator
cannot tell such a line from a leak.

`benchmarks/resilience/run.py steady`: 48 journals, 12 subscribers and 300 commits/s on a busy shared machine, one run each
([before](figures/steady-before.csv), and [after](figures/steady-after.csv) on ccfb8ae, with 60 events in place of 40).

![memory and disk over thirty minutes](figures/steady.svg)

| MiB, summed over the role's processes, in minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| routers' memory | 224 | 223 | 223 | 224 | 224 | 224 |
| journals' memory | 3,455 | 3,438 | 3,429 | 3,424 | 3,419 | 3,416 |
| journals' disk | 510 | 510 | 510 | 510 | 510 | 510 |
| the sequencer's disk | 12 | 15 | 16 | 18 | 18 | 18 |
| storage's memory | 1,129 | 1,199 | 1,285 | 1,342 | 1,368 | 1,408 |
| of which RocksDB's cache and write buffers | 58 | 59 | 60 | 61 | 62 | 63 |
| of which cached rows | 371 | 406 | 443 | 479 | 510 | 546 |

## Three causes

**Dead blocks.** I suspected fragmentation, since RocksDB and we use different allocators. But its block cache grew although no read
ever missed ours. Each new file puts its index and filter there, and when compaction deletes the file they stay until something needs the
room. RocksDB can drop them at once (`uncache_aggressiveness`), and by default does not. In two clusters side by side for 15 minutes, its
memory went from 52 to 202 MiB without the option, and stayed under 55 with it.

**Files made for a busy log.** A segment ended at 8 MiB. At six commits a second that takes an hour, so each of 144 replicas was growing
towards two or three such files, to hold 30 KB. Smaller segments for all would make a busy log change files many times a second. Instead a
segment also ends once trimming reaches it and it holds 64 KiB, so files are reused after about as long as entries are kept. The 510 MiB
are the files of the bulk load.

**Huge pages.** The journals' memory crept up in step with the part of it that the kernel had gathered into huge pages. Those were turned
off for the stalls that they cause, and the creep went with them.

## What still grows is the data

Storage fills its five minutes of old versions, and from then on gains about 200 bytes on each replica for each commit. That is the new
order and its index entry: two thirds is counted by the cache of rows, and in the last ten minutes all of it. It stops at the cache's share,
a sixth of the machine's memory, which these runs were far from.

As a control, `pgbench` made 300 pairs of updates a second to wallets and seats for 25 minutes, and inserted nothing. Storage had 648 MiB in
minute 6 and 666 in minute 25.
