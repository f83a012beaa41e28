# Three terabytes, attempted

**The problem.** The target has 3 TB on 300 subscribers, and we had loaded a tenth of that.
**The result is a miss.** 1.69 TB was loaded when the 700 core-hours were spent. **No sale, healing, audit or `verify` was run on it,** so nothing shows that those rows were right.
**What stopped it.** The load ran at 1.2 GB/s while the stores were small, and at 0.6 once their two cores were full. We also wasted about a third of the time, and went 4.5 core-hours over the limit.

## The questions for real machines

1. **What can a full disk serve?** A development machine has far more memory than free disk, so no store there is ever cold. Three stores of two cores are the fewest that can tell.
2. **Does 3 TB on 300 subscribers sell at two thirds of the rate without it, heal and pass the audit?** Three copies take about 2.5 TB of disk, and a machine has 25 GB free.

Neither is answered. The machines are virtual, as they came. Their traffic passes through tunnels that use their own cores, and their speeds vary by up to a factor of two. All figures are single runs, with TLS and orders of 1,080 bytes.

## Three stores

One gateway of 8 cores, three stores of 2, and three more of 2 for the rest: 11 core-hours. A machine writes 230 MB/s and carries 400 to 700 MB/s, at 3 to 6 µs a KB. One pair of them carries only 60 to 190.

| | 8d6fb8a7 | with the first five changes below, and the patch |
|---|--:|--:|
| Load, MB/s | 22 | 37 |
| Storage, µs for each row and replica | 69 | 31 |
| All machines, µs for each row | 480 | 240 |
| Written by a store, for each byte loaded | 3.3 | 1.2 |

The second column is one minute just after a restart, and the first six minutes, so the gain is overstated by whatever compaction was left owing. The aim of a third of e0bd83f0's cost is not shown. Index builds and restores were not worked on.

The disks got only to 7 GB, for 22 GB of rows, which is not full. An audit ran out of its 95 s, and two tries at `verify` had no verdict after 100 s and after two minutes: a core scans about 150 MB/s of such rows.
A sale beside the second held 986 commits/s within 100 ms, against 2,994 without history, in rounds of 6 s.

## What changed

| change | why | what it gains by itself |
|---|---|---|
| The history leaves wide rows to RocksDB | The last five minutes took 6 GB beside a store of 6 | About 100 bytes for each order, in place of 1,100 |
| `run --compress` | A row crosses the network eight times | A gateway's machine sends and takes 1.5 bytes for each loaded, in place of 4.3. Off by default, and not timed on a fast network |
| `run --router-memory` | The ring was shorter than the lag at which writes wait | With 1 GiB, replays fell from 17 MB/s to none |
| One context of Zstandard for each file | RocksDB made one for each block, which was 18% of a profile | See below |
| Blocks of 8 KiB in a large store | Fewer tables to build when scanning | See below. A cold read decompresses twice as much, which was not timed |
| The audit has storage pass over past orders | All went through a gateway | Not measured. It scans them twice |
| A bulk scan waits for a replica that is answering others | In that audit 1,584 of 2,283 lookups a second were repeats | Not measured |
| `verify` holds its epoch, and takes larger pages | It could not have outlasted the retention | Only tested small |
| Loaders draw their batches from a sequence | The slowest part set the time | Not measured |

RocksDB alone (`examples/loading.rs`), with 3 GB of rows and 256 MB of memory, on busy cores. Processor seconds, and MB stored:

| | 3 buckets | 256 buckets |
|---|---|---|
| Before | 65, 391 | 82, 390 |
| One context | 57, 369 | 63, 390 |
| **And blocks of 8 KiB** | 57, 373 | 56, 368 |
| And [files that end with their tables](patches/files-end-with-tables.patch) | 58, 338 | 114, 415 |

We had expected most from the last, since files would then move down the levels untouched. Zstandard at every level cost a third more.

## 201 machines, and then 219

8d6fb8a7 with those changes, and `--compress --router-memory 2048`. There were 16 gateways of 8 cores, 32 machines of 5 for routers, checkers and followers, 3 of 4 for the sequencer, and 150 of 2 with two stores each.
The sale's gateways were there from the start, since the load needed them.

**Without history no rate held 100 ms.** That had 32 journals, 8 shards, 6 partitions and 9 buying gateways, in rounds of 9 s. All 744,843 commits were found, and the audit was clean.

| commits/s | 4,076 | 5,981 | 8,910 | 12,775 | 17,629 | 24,064 |
|---|--:|--:|--:|--:|--:|--:|
| commit p50 / p99, ms | 56 / 123 | 59 / 116 | 71 / 151 | 75 / 154 | 81 / 202 | 92 / 229 |

At 5,981 the sequencer's busiest machine had 41,000 packets a second, and a verdict took 29 ms where an echo took 2.6.

| the load | GB/s | what limited it |
|---|--:|---|
| 32 journals, 32 shards, 32 partitions | 0.9 | The journals' leaders, at 0.7 cores for 30 MB/s. Each piece of an entry is a message to each of 64 routers |
| Scaled to 64 journals, with more loaders | 0.9, later 1.1 | `scale` did not put the new leaders beside gateways. Mended |
| Begun again with 64 journals and 43 partitions | 1.2 | The machines of gateways and routers were 60% busy |
| With 6 more gateways and 24 more journals | 1.1 | Storage was now 89% busy, so these gained nothing |
| From 1.14 TB to 1.69 | 0.6 | Storage. Writes waited for ranges that had fallen behind. The samples of this spell are lost |

The sizes are by the batches drawn, of which about a thousand were cut off by restarts and never made up. At 1.29 TB the three copies took 1.27 TB of disk.

### The convoy

A large commit queues for a lane. One that had waited for some seconds was too old for the checkers, and read its rows again **while it kept the lane**. So the next was too old as well, and loaders waited for a minute.
Every store then held 143 old snapshots, and began to [save](saved-snapshots.md) them: a fork, rewound key by key. Stores that were given 1.4 GB grew to 4.5, and at least eight stopped answering.
We take the growth for the forks' write buffers in glibc's arenas. After a restart of the whole cluster with `MALLOC_ARENA_MAX=2`, the largest had 2.2 GB when we looked.

A commit now leaves its lane before it reads again. **That did not end it:** four minutes later there were 53 held snapshots, the oldest of 59 s. The change has no test of its own.

A store that is behind [now puts off saving](bugs/lagging-stores-kept-saving-snapshots.md).

### Full disks

We later filled the disks of all three replicas at once, on small file systems in memory: storage's, a journal's and the sequencer's with other files, and the first two with their own data.
Each process stops, and is started again every 5 s. Commits get 40001, or one 40003, and reads go on unless storage or the sequencer is down.
Once there was room the cluster was healthy within 9 to 35 s, unaided. No acknowledged commit was lost, no refused one appeared, and `verify` agreed.
[A reproduction](../tests/bugs/operate/no_commit_is_lost_when_the_disks_of_all_replicas_fill.py) keeps it so. A journal's disk of 60 MB carried 324 MB of commits without filling.

### Still open

- Nothing refuses writes before the stores' disks are full. After that no `DROP TABLE` can be relied on to free them, so the disks have to grow.
- Checkers are sent whole rows, which is a quarter of what routers send.
- 256 buckets on 100 trios give some stores half as much again as others.
- Shrinking to the sale's layout after the load had not ended in 75 s, and one replica of the sequencer did not answer for a while. We do not know why.

## What failed

- The first load began before the gateways had started. `status` took all 527 nodes for silent, because their handshakes all ran at once. Mended.
- We began again with 64 journals on figures that were four minutes old. That threw away 530 GB, for a tenth more speed.
- The gateways were restarted for the lane's fix with a binary whose build had not ended.
- The cluster ran unattended for about 25 minutes in all. We had meant to stop loading at 1.3 TB, and to spend the rest on the sale, the healing and the audit.
- `simulator 1000 -n 200` did not end within 200 s. The history's lookup within a scan deadlocked the simulator's engine, until 50539392.
- The last samples and logs were too large to fetch at once, and were lost with the machines.

**Next time** try the lagging store on three machines first. Then give storage four cores a machine, and run all the steps from one script, with a deadline for the load.
