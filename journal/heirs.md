# Heirs: a checker's successor is warm

**The problem.** On the fleet a lost checker stalled commits for up to seconds. Its successor first read the partition's history, and a starved checker stayed until placement had asked five times.
**The decision.** Each partition has an [heir](../docs/placement.md#heirs), which follows its keys all the time. The sequencer's leader hands a machine's partitions to their heirs after three very late answers to its pings.
**The number.** In the simulator, commits are slow for about 0.3 s after a checker begins to starve, where they were for 0.7 s. **It has not run on many machines.**

## Measured

`contention --placement --checkers 12 --clients 100000`, with `--checker-fault` or `--checkers-withheld`. A fault's time is the span in which the requests arrived that took over 100 ms.

| | before | after |
|---|--:|--:|
| One checker's host stops it for most of the time | 0.66 to 0.69 s, three seeds | 0.26 and 0.35 s, two seeds |
| One checker is cut off | 0.22 to 0.24 s | the same |
| Needless generations, with all hosts withholding 15% | 6 in 30 s | 2 in 20 s |
| The same, with 25% | 2 | 0 |
| The same, with 40% | 0 | 0 |

The simulator's processors cost nothing, so the second row cannot show what warmth is worth. `tests/standbys.rs` checks that a takeover reads no history.

**Real processes show no gain yet.** `benchmarks/resilience/run.py takeovers --rate 1200` stops a checker for good, or for 55 ms in every 57. The slowest commit, in ms, of two runs on a shared machine:

| | before | after |
|---|--:|--:|
| Frozen | 276, 346 | 301, 300 |
| Starved | 428, 622 | 599, 671 |

At that rate a partition's history is short, so a cold start costs little. In three more runs the starved checker's partition moved after 0.29, 0.30 and 0.43 s, each time to a warm heir.
The heir then waits for the locks, which the starved checker has to send. In the third run they did not come within 0.4 s, and were lost. That wait is the next thing to shorten.

## Why a debt

One late answer proves nothing on a host that stalls for 40 ms. So each answer that is later than an allowance adds to a debt, and each earlier one pays some back. No answer adds more than 35 ms, and 80 ms is too much.
The allowance follows the other checkers, so a bad day for all hosts moves nothing. A checker whose own work fills its thread says so, and stays, since its heir would be as slow.

The needless generations were placement's. Five readings in a row can make one of two equal hosts look twice as good, so it now also compares their means over three seconds. The two that remain are not explained.

## What it costs

A standby takes about as much memory as two checkers, and the routers send each partition's stream twice.
