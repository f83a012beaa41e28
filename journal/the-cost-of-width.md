# The cost of width

**The problem.** [The wide run](the-wide-run.md) kept 125 cores busy at any rate. Its 300 stores had 257,000 turns a second, at 126 µs each, for about 10 µs of work.
**The decision.** A node's line to its switch is a ring in shared memory, where writing and waking are separate steps. Whoever does not need a message yet is not woken for it. Buyers get a shorter beat, and readers a longer one.
**The number.** On a model of 21 hosts, storage takes 30% less processor time and the switches 16 to 23% less, and a commit's p99 falls by a fifth. The aim was most of that time, and is missed. Journals gained nothing that the model shows.

## How we knew

A store's profile is flat: the first touch of every function and page costs, since twenty processes take turns on a few cores. The kernel is a third of it. So a turn costs nearly the same whatever it does, and only the number of turns can fall.
A store woke for each cut, and again for each gateway's packet. A gateway's switch woke for each turn of each worker, only to hold the requests until the beat.
And a packet's answers waited for every circuit to reply, although a read that waits for the stream does not, nor does a release or a lock request that queues.

## What changed

| who | is no longer woken for | it takes those in |
|---|---|---|
| A store at which no read waits | Its stream | With the next read, or when it would suspect its router |
| A store | Each packet from a machine where nobody writes | Within 2 ms |
| A journal's leader whose batch is not due | Appends from its own machine | When the batch is due |
| A switch with steady requests | Those requests | In the next round, when all its trunks send together |
| A switch that gathers answers | Any but the last node's | With the last node's |

A node tells its switch when it has had its turn, so answers wait for no circuit that has nothing to say. The beat was 4 ms for everybody. It is now 2, or 6 for the reads of a machine where nobody writes. Slices and reports are spaced by 0.5 ms in place of 2.
A gateway's threads use the journals beside them in shifts, and seldom probe other machines' while two of those are well.

Each ring has one writer, one reader and no lock, and its memory is sealed against shrinking. One page for a whole machine would have let a writer see who is awake, but a process that died between claiming a wake-up and making it would have silenced its neighbours.

## What it gained

[`width.py`](../benchmarks/onsale/width.py) plays 21 hosts on an idle virtual machine of 32 cores, in network namespaces with a round trip of 2 ms: six buying gateways and three browsing ones, 60 stores on three hosts, and 24 journals.
It sells as the superuser, without TLS. Each build had half of its default `--packets`, since its hosts have fewer peers than the target's. The builds were a forerunner of 6d9093de with and without these changes, in turn, three times, for 4 s at each rate.
Latencies are means of the gateways' own figures. **None of this was measured by itself on real machines.**

| | before, 2,000 commits/s | after | before, 4,000 | after |
|---|--:|--:|--:|--:|
| commit p50, ms | 23.7 / 23.5 / 24.1 | 21.0 / 20.7 / 20.7 | 27.5 / 27.2 / 27.6 | 23.1 / 22.6 / 23.0 |
| commit p99 | 45.2 / 43.9 / 46.9 | 37.1 / 37.2 / 36.0 | 39.6 / 39.6 / 42.0 | 32.4 / 31.5 / 32.1 |
| read p50 | 10.5 / 10.3 / 10.7 | 11.1 / 10.7 / 10.6 | 12.9 / 12.5 / 12.8 | 14.0 / 13.6 / 13.9 |
| storage, cores | 2.54 / 2.43 / 2.67 | 1.94 / 1.79 / 1.77 | 3.27 / 3.08 / 3.24 | 2.29 / 2.18 / 2.25 |
| … thousands of wake-ups a second | 40 | 25 | 46 | 29 |
| switches, cores | 2.15 / 2.08 / 2.19 | 1.79 / 1.75 / 1.78 | 2.59 / 2.53 / 2.55 | 1.97 / 1.96 / 1.95 |
| journals, cores | 1.71 / 1.65 / 1.75 | 1.69 / 1.65 / 1.65 | 2.17 / 2.11 / 2.17 | 2.04 / 2.03 / 2.05 |

[A patch](patches/width-variants.patch) takes single changes away. One run each, at 2,000 a second:

| without | what it costs |
|---|---|
| The deferred stream | Storage takes 2.32 cores in place of 1.77, and wakes 39,000 times. So this is most of its gain |
| That, and deferred appends | Nothing more: a leader here gets one append for each batch |
| Rounds, waking for the last answer only, and shifts | The gateways' switches take 0.82 cores in place of 0.65, and the stores' 0.64 in place of 0.60 |
| The buyers' shorter beat | Commits take 21.6 / 39.4 ms in place of 21.0 / 37.1, and reads 9.6 in place of 11.1 |

The model cannot show what shifts gain, since its gateways have one thread each. In the wide run each buying gateway's journals made 730 batches a second, and one journal can make 530 at most.

## What was not kept

- **A log without its thread.** Journals took 1.35 cores in place of 1.65, and the sequencer 0.80 in place of 0.93. But commits took 23 / 42 ms in place of 21 / 37, in both runs, probably since the prototype's leader syncs before it sends.
  For followers alone it might pay, but one whose disk hangs could no longer say so. The patch has it.
- **Twenty stores and their switch on one core in place of three.** They took 2.3 cores in place of 3.5, and the reads' p99 was 164 ms in place of 75. That is one run, on a busy host. It would need a control loop, and real machines to judge it.
- **All reads at one replica of three.** Not built. Either each gateway talks to three times as many machines, or a third of the storage machines take all packets: 36,000 a second at the target, which is the knee.
- **Followers that hear less.** Not built. A commit goes by the quicker of two followers, and that race is what hides a starved host.

## The defaults

`cost.py --accounts 200000 --events 10 --seconds 3 --rate 3600`, with its open loop only, on another such machine. a73163b2 took turns with e0bd83f0. The host was busy in the first and the third round.

| | e0bd83f0 | naps of 1,500 µs | **700** | none |
|---|--:|--:|--:|--:|
| µs for a commit | 4,763 / 4,772 / 4,777 | 2,616 / 1,952 / 2,652 | 2,317 / 2,062 / 2,842 | 2,992 / 2,643 / 3,490 |
| commit p50, ms | 7.8 / 8.5 / 8.3 | 21.6 / 19.0 / 21.4 | 15.9 / 15.4 / 18.1 | 11.3 / 10.7 / 14.6 |

At saturation [naps make no difference](the-beat.md#naps), so the highest rate does not decide. 700 µs keeps most of the saving, and gives back nearly half of the latency.

Between machines, `--beat 0` and the default of 3 could not be told apart in the model, at 3,000 a second: p99s of 47 / 35 / 87 ms against 46 / 34 / 88. The default takes a little less processor time, and stays.
In the wide run the builds that held with `--beat 0` differed in other ways too.

## Idle

An idle store woke eight times a second, for three batches. Timers rang for deadlines that had moved, and each of 444 processes measured the one host's lateness every second.
With those mended, `idle.py` gave 0.69 / 0.59 / 0.61 cores, against e0bd83f0's 1.56 / 2.04 / 1.79. **The medians' ratio is 0.34, and the goal was a third.** A dozing store's stride has since gone from 300 ms to 375, which was not timed.

Later single runs on three busy cores gave 1.96 for e0bd83f0, 0.73 for f78fcee7, and 0.66 for ba29fec8 with a profile-guided build: 0.37 and 0.34.
`up` was also asking every node for its metrics each second. Beyond 64 nodes it now does so only while the console has visitors, and so notices a new topology up to 0.9 s later at this width. No failover waits for that.
Sixty idle stores then took 0.065 cores, against 0.087 after a visit. But one pair of `idle.py` on lightly optimized builds, under a rising load, gave 0.97 before and 0.98 after, and nine more runs did not end within their 45 to 60 s.
**So a third is not shown.**

## Ten times the memory, and compaction

[`beyond_memory.py`](../benchmarks/onsale/beyond_memory.py) sells 2,000 commits a second for 30 s, on three stores of 32 MB with a million past orders. The files fit in the page cache, so this says nothing of a slow disk.
There were two runs each, and the host was busy in the first.

| | e0bd83f0 | a73163b2 |
|---|--:|--:|
| storage, µs for a commit | 2,918 / 3,120 | 1,450 / 1,376 |
| … of which compaction | 277 / 299 | 267 / 183 |
| commit p99, ms | 84 / 21 | 39 / 32 |
| read p99 | 3,072 / 9 | 15 / 9 |
| the median p99 of commits in seconds without compaction | 71 / 18 | 32 / 31 |
| … and with it | 78 / 17 | 44 / 31 |
| the worst second with compaction | 106 / 144 | 57 / 48 |

Storage takes under half of the time. On the calm host compaction left the usual second alone, and added 13 ms to the worst. The higher p99 there is the beat's and the naps', as with small data. We changed nothing.

## What failed

`switches_that_dial_each_other_at_once_keep_one_trunk_and_lose_nothing` failed in 7 runs of 26 on the new loop. A switch could hear the answer to its own call before the call that its peer had given up, and made a trunk of that one.
Asking the event loop whether the caller had hung up left 1 failure in 40. Asking the kernel left none in 60.

The first runs of `width.py` ended because the generators had not connected in time, on three busy cores.

`tests/promises/check --seconds 170 --slowness 6`, with 23 kills and freezes of switches and of the nodes beside them, ran on 8710be1a with seed 124389845. No answer was wrong in 42,643 operations.
But six faults had gaps of over a second, up to 2.45 s, two reads took over two, 18 operations had no answer before their clients hung up, and one got a 40001 with no fault, after waiting too long for the catalog. It ran on three cores that builds kept full, where it asks for eight quiet ones, and we did not trace these.
All 18 used an array, whose type asyncpg first looks up with a query that takes a quarter of a second of processor time. We guess that this long query starved.
On eight cores the same build held every promise that 32 faults of switches and gateways exercised (seed 878180820), with no gap over 0.5 s.
