# One way around a slow peer

**Problem.** In version 0.2 ten mechanisms each picked a healthy replica, with moving averages and back-offs of their own, and streams had two credit protocols and three rate limits.
**Decision.** One crate, `flow`, has one replica selector, one estimate of latency, one back-off, one credit protocol and one token bucket. Races, trials, suspects, the slow ranking and shunning are gone.
**The number.** With a fifth of the servers starved, the selector takes read p99 from 22 and 20 ms to 14 and 13, in two seeds of three. **There are fewer mechanisms, 25 for 30, but not fewer constants:** 51 as before in this part, and 422 for 290 in all. [A later change](a-few-base-times.md) mended that.

## The selector

Slow, silent and refusing all come down to one number for each peer: how long it is expected to take. The caller lists its candidates in the order that it
prefers (a journal on its own machine, its home replica), and gets the first that is not clearly slower than the best. Those that are passed over are measured by probes
that nobody waits for. It chooses journals, storage replicas, routers for snapshots, and the sources of a copy.

To see whether ranking by latency earns its place, we replaced it with "the first candidate that is not overdue". `contention --rate 30000 --checkers 4 --seconds 10 --reads 20000
--starved-routers 2 --starved-percent 20`, seeds 1, 2 and 3, in ms:

| | commit p50 | commit p99 | read p50 | read p99 |
|---|---|---|---|---|
| only silence counts | 53, 35, 31 | 79, 50, 51 | 19.6, 11.3, 11.0 | 33, 22, 20 |
| **the selector** | 49, 33, 29 | 77, 47, 38 | 17.4, 11.0, 10.5 | 33, 14, 13 |

Seed 1 gains next to nothing. We did not look into why; in [the earlier runs](slow-routers.md) that seed starved both routers of one shard. This is simulation only.

**Races between twin routers went without a measurement of their own.** They added 7% to all batches, racing two peers gains only about a fifth on our machines, and a gateway now
learns of its commits from the sequencer and not from its stream. The price is that a checker whose router is slow, but never silent, stays with it. The last commit that has them is 66a4405.

## Paused, busy and lost journals

The aims were a p99 within 1.25 times with journals paused 1% of the time, no journal above three times the mean load, and no gap of 500 ms when a machine is lost.

`benchmarks/resilience/run.py journals busy_journal --machines 3` puts every journal's leader beside a gateway, so each pause hits somebody's own journal. Commit p99 in ms, in the order run:

| | none | leader, 100 ms | leader, 500 | none | all three, 100 | all three, 500 | none |
|---|--:|--:|--:|--:|--:|--:|--:|
| 32 cores, four gateways and journals, 3,000 commits/s | 122 | 98 | 111 | 92 | 108 | 102 | 108 |
| six cores, two gateways, four journals, 400 commits/s | 11.6 | 23.4 | 19.9 | 14.9 | 10.6 | 11.7 | 10.7 |
| the same | 10.6 | 13.0 | 10.2 | 11.3 | 14.9 | 17.2 | 12.2 |
| the same | 16.9 | 19.7 | 22.9 | 35.5 | 81.3 | 69.1 | 58.2 |

**That does not prove 1.25.** Against the undisturbed sales on either side, the first row is within 1.1, but its host was withholding time, and its p99s are high enough to hide a pause. In the others the middle ratios
are 1.19, 0.93, 1.27 and 1.46, on a machine whose undisturbed p99 itself varied fivefold. No client saw an error, and at most one attempt in 200 went void, as a rule fewer than one in 600.

**Later, the simulator gave figures that noise cannot hide.** `contention --frozen leaders` or `--frozen journals`, with `--frozen-percent 1 --checkers 4 --reads 50000 --seconds 50`, has six journals, and the leader of one beside each of
four gateways. The round trip is 3 ms. The last row is a further run of real processes on 32 cores, with four gateways, eight journals and 18 s for each sale. Commit p99 / p99.9 in ms:

| | none | leader, 100 ms | leader, 500 | all three, 100 | all three, 500 |
|---|---|---|---|---|---|
| the contention of 50,000 commits/s, seed 1 | 32.3 / 43 | 33.2 / 74 | 32.7 / 44 | 33.3 / 75 | 32.3 / 43 |
| that of 150,000, seed 2 | 39.9 / 46 | 40.8 / 78 | 41.3 / 80 | 40.8 / 77 | 40.7 / 69 |
| real, at 3,000 commits/s | 69, 70, 68 / 95 to 105 | 65 / 97 | 64 / 95 | 55 / 86 | 59 / 82 |

In simulation the commits' p99 is within 1.04 times, and the reads' is unchanged. A pause catches only what is appended before the gateway notices, which was at most one commit in 500 on real processes.
Those take 30 to 40 ms longer, so pauses show at p99.9 and not at p99. The real run agrees, though its undisturbed p99 is again ten times its median, for a reason that we did not find. In it the busiest journal had 1.1 times the mean load, and 1.95 times
while another was busy, which got none.

**Load is even, and a busy journal is avoided.** The busiest journal had 1.02 and 1.15 times the mean. A leader that was stopped for 10 ms in every 15 got 0.03 of the mean, the busiest other 1.4 and 2.0, and p99 did not rise.
That holds while gateways have equal traffic and equal shares of the leaders, which `ledgerline plan` sees to. Nothing in the gateway enforces it.

**The gap is missed.** In 300 seeds of the simulator's `failover`, two are over 500 ms: 569 and 560. Both cut off a machine that has a sequencer and a checker. The checker's
seat was given away 550 ms later, which is an election and then the new leader's whole patience with the checker, one after the other. Counting that patience from when routers last heard the checker looked like the cure, and [was only a part of it](losing-a-machine.md).
On real processes, one run of `ledgerline faults run --only freeze,power-off` froze or powered off a machine 18 times, with five machines and all clients on six cores, and broke no promise. The worst gap in commits was 418 ms
after a loss of power, and 584 after a freeze. The medians for each kind of fault were 158 to 376.

## What there is, then and now

A mechanism here is code with state of its own, which decides whom to ask or how fast to go, anywhere from the gateway's socket to storage.

| | 0.2 (ede6ae3) | now |
|---|---|---|
| choosing a replica | suspects; the slow ranking; the ranking of journals; trials of snapshots; races; the copier's shunning; home replicas (7) | the selector; home replicas; the row log reader's count of failures (3) |
| asking again elsewhere | the survey of journals; hedged lookups; hedged snapshots; backup streams; a router's fetch; an attempt's deadline; detours (7) | the same, and a stream's patience with late answers (8) |
| moving a role | a silent checker's seats; starved machines (2) | the same, and gateways' weights for load balancers (3) |
| admission | the gate; its early refusals; checkers' windows; lanes (4) | the limiter; lanes; a load's small steps (3) |
| credit | journal to router; router to subscriber; a circuit's window; Raft's messages in flight (4) | one protocol for the first two, and the other two (3) |
| rates | a journal's replays; a router's replays; copies; the switch's pace; the spacing of snapshots; the throttle on lagging ranges (6) | one token bucket for the first three, the other three, and a reader's bytes for each turn in storage (5) |
| **in all** | **30** | **25** |

The moving averages of latency on the commit path are now one type. Back-offs are one type too, except in Raft's elections, redialling, and placement's pause between moves.

**Lanes stay.** They limit large commits across all gateways, which no limiter in one thread can, and they are only row locks on keys that nobody writes.
Without them [a load made 30,000 rows a second in place of 375,000](large-write-sets.md).

## Constants

`scripts/count-constants ede6ae3 HEAD --list` counts both versions by one rule, and names what went and came:

| | 0.2 | went | came | now |
|---|--:|--:|--:|--:|
| replica selection and flow control | 51 | 24 | 24 | 51 |
| the rest of the commit path | 199 | 11 | 101 | 289 |
| gateway and placement | 40 | 3 | 45 | 82 |
| in all | 290 | 38 | 170 | 422 |

Where the mechanisms were merged, these went: the two times for shunning, the laps, lead and interval of races, the odds and lull of trials, the suspects' longest pause and memory, the slow ranking's memory,
the worth of another message, a journal's slack and its time to give up on a leader, the gate's tolerable latency and patience in overload, and the window's two spans. The rest of that column only changed their names.
As many came, partly because factors that had been bare numbers in formulas now have names, and only so are counted. The rise elsewhere is that of new features: the shorter commit path,
READ COMMITTED, saved snapshots, the change log and the row log, bulk loads, and limits on what one client can make a gateway hold. That missed the aim of fewer constants, until they were [derived from a few](a-few-base-times.md). The script has since become stricter.
