# The full attempt

## The questions for real machines

1. **Which settings and which layout give the shortest p99 with 48 journals and 300 subscribers?** In [the second wide run](the-wide-run.md#the-second-wide-run) the four-core machines of routers and followers were 60% busy,
   and seventeen of eighteen gateways bought at some time. `--pin`, `--beat 0`, `--fixed-pools` and `--packets` were never tried there. The smallest cluster that can tell is that one, with eight cores for every machine.
2. **Does the target hold on the 99 machines of its design, and if not, what does?** And how does the rate follow the cores?
3. **On such a cluster, under load, do a loss of power, a cut and the death of the sequencer's leader keep the promises, with the p99 back within 5 s?** And does the rush tell its fans within 100 ms?

One machine can answer none of them. 500 processes on 32 cores only wait for each other, and it has no wire, no starved hosts and no way to lose power.

## The answers

1. Three shards of subscribers for six, `--pin` and `--gateway-cache 0` together took the p99 at 36,000 a second from 100 to 68 ms.
2. **The target does not hold. 69,134 commits and 720,010 reads a second do, on 60 machines.** On 99, 149,880 and 1,650,385 ran for 120 s, with a worst p99 of 244 ms.
3. The promises were kept. **The p99 was not back within 5 s.** The rush was within 100 ms in two runs of three.

[The results](../docs/results.md#many-machines) have the long runs. [Every round](results/full-attempt-rounds.csv) of all 30 runs is kept, and the numbers of runs below are that file's.
All 178 million acknowledged commits were found. The 16 audits were clean (short trials had none), and `verify` passed ten times of ten. Requests failed only in run 10.

## The machines

All were virtual, with eight cores and a tunnelled network, and were taken as they came. A gateway's machine also ran its part of the load.

| machines | gateways | storage | checkers | routers | followers | sequencer |
|--:|--:|--:|--:|--:|--:|--:|
| 36 | 12 | 12 | 3 | 3 | 3 | 3 |
| 60 | 24 | 15 | 4 | 6 | 6 | 5 |
| 99 | 56 | 18 | 7 | 6 | 6 | 6 |

The first try on 99 had 57 for gateways and five for the sequencer, and the runs on 90 had 48 for gateways. The build called `variants` is a release build with [settings that change while it runs](patches/full-attempt-variants.patch).

## Settings

These are short rounds on 60 machines.

| offered | setting | commit p50 / p99, ms |
|--:|---|---|
| 36,000 | The defaults then, with six shards | 37.6 / 100.5 |
| | Three shards, `--pin`, `--gateway-cache 0` | 26.1 / 68 |
| | Those, and `--fixed-pools` | 28.0 / 65 |
| 70,000 | Three shards, `--pin`, `--gateway-cache 0` | 31.0 / 64 |
| | With the default cache | 31.5 / 78 |
| | Without `--pin` | 34.7 / 80 |

By elimination the shards are most of the gain, but they were never changed alone, and they change the tick too. The default is now one shard for 100 subscribers, not 40.

Other beats, ticks, reports and twice the `--packets` were all within the noise. `--beat 0` took about 0.5 ms from snapshots and receipts. Run 2 is flawed: its variants reached only the gateways' machines.

The pools churned, because calm buyers were compared with idle readers and lost more than half their weight. A busy writer is now compared with its fellow writers. That gain was not measured alone.

## Where the time goes at 69,000

212 of the 480 cores were busy. A commit and its ten reads took about 3,070 µs: gateways 802, storage 461, the load generator 295, switches 259, journals 167, checkers 75, routers 38 and the sequencer 19.
The rest is outside those processes, and includes the machines' tunnels. A bare echo between two machines took 2.8 ms. Of the slowest hundredth of commits, half were contested.

## What failed

- **Runs 8 and 10** began within 70 s of a load with three connections a gateway. Storage seems to have been saving snapshots still, and in run 10 eight million requests failed. Later loads used one connection.
- **Run 11** had too few buyers, 14 for 110,000 a second, and a p99 of 307 ms.
- **Run 9** reached 172,316 commits and 2,004,712 reads a second for 7 s, at p99s of 165, 197 and 66 ms, and collapsed when offered 240,000. It had no audit, and 225,022 of its fans drew a sold-out event and then another, which is an easier workload.
- **Every 60 s the stream stood still for 0.25 to 0.5 s**, as in runs 17 and 23. Compaction and moving partitions were wrong guesses: killing a checkers' machine (run 20) made no such stall.
  All supervisors read the console's password at the same moment. With a random phase (7ac28c7e), three runs had none.
- **Runs 27 to 29**, on 99 machines with that fix, missed narrowly. In run 28 a checkers' machine lost 40% of its processor time to its host, and its hand-over cost one second a p99 of 1.2 s.
  Run 29 had one second of 0.8 s, which was not explained. After two misses at 107,000 no median could pass, so the third was not run. Rounds of 8 s had held 130,812 at 76, 78 and 32 ms (run 22), so **short rounds flatter a wide cluster.**

## Faults

| run | machines, offered | faults | the recorder | p99s of the whole run, ms |
|---|---|---|---|---|
| [13](results/60-faults-recorded.json) | 60, 58,000 | A storage machine and a followers' machine lose power, a checkers' machine is cut off for 8 s, the sequencer's leader is killed | No promise broken in 141,400 operations. The longest gap was 605 ms | 209, 227, 381 |
| [24](results/99-faults.json) | 99, 112,000 | A storage machine loses power, the cut, the leader | None | 112, 110, 45 |
| [26](results/99-faults-recorded.json) | 99, 104,000 | A followers' machine loses power, the cut, the leader | No promise broken in 78,778 operations. The longest gap was 659 ms | 168, 183, 64 |

In run 24 the cut cost one second a p99 of 527 ms, and the leader one of 127 ms. But after the storage machine's loss the p99 crept up from about 75 ms for a minute. It was **mostly between 100 and 125 for the last 37 s of that**, and reached 234, probably while its stores replayed.
The report's own measure of recovery misses that slow rise: it gives 0 s for the loss of power, 15 s for the cut and 0.6 s for the leader.

Beside the recorder, the p99 was over the limit between the faults as well: about 130 ms in run 13. Snapshots took twice as long, probably for the recorder's changes of schema. Its logical consumer fell two to three minutes behind.
None of these runs, and only one rush, had the headline's build.

The rehearsal on one machine, with stores of 32 MB, found that **deltas could be applied twice, and replicas then differed**. That was mended in 3e50cf8d.

## The rush

Each run sold exactly 50,000 seats.

| machines | p99 of a fan's yes or no, ms | of commits alone |
|---|--:|--:|
| [36](results/36-rush.json) | 53.8 | 83 |
| [60](results/60-rush.json) | **404.5** | 456 |
| [99](results/99-rush.json) | 67.2 | 112 |

On 60 machines the recorder's consumer was still catching up from run 13. The rush was not repeated there, so that cause is a guess.
