# Losing a machine

**Problem.** Commits should not stop for 500 ms when any one machine is lost. The worst gap was 569 ms in simulation, and 584 on real processes.
**Decision.** Shorten five waits that ran one after the other. No timeout that a healthy machine's stall could run into was shortened.
**The number.** In 5,000 seeds of the simulator's `failover` no gap reaches 500 ms, and that is now the scenario's limit. **On real processes it is not shown.**

## The five waits

Most of the slow seeds had a machine that could still send, but heard nothing. Its leaders go on sending heartbeats, so nobody replaces them until they step down.

| wait | was | is |
|---|---|---|
| A leader that hears nobody steps down | Up to 450 ms for a journal, whose heartbeat was 75 ms and which counted one too many | Up to 300 ms |
| A new leader of the sequencer took a checker's first report for progress, however stale its epoch | 250 ms more | A first report counts only if it has reached the leader's first epoch |
| A checker that is lost together with the sequencer's leader | 125 ms after the election | 60 ms, if it is on that leader's machine and that leader has been silent. Otherwise as before |
| Those who had asked the lost checker for a lock noticed its successor at their next look | Up to 100 ms | The gateway tells them with the new topology |
| The successor needs a replay, and its router asks the lost replica of the sequencer for the cuts | 250 ms, which made seed 545 take 680 | Routers ask only replicas that are pushing cuts |

A checker is thus given less time only when its whole machine has been silent for an election, which is 200 ms. Starved hosts stall for 40 to 100.

| seeds | under 100 ms | to 300 | to 400 | to 500 | more |
|---|--:|--:|--:|--:|--:|
| 1 to 500, before | | | | 2 | 3 |
| 1 to 2,500 | 1,259 | 988 | 241 | 12 | 0 |
| 100,000 to 102,499, not looked at before | 1,303 | 969 | 216 | 12 | 0 |

## On real processes

`ledgerline faults run`, with five machines and all clients on six cores, and its disks in memory. The machine's other cores had six times as much work as they could do. No promise was broken.
These are all the runs, with the longest gap in commits at the gateways that were spared, in ms:

| build | faults | with no fault at all, worst | medians for each kind of fault | worst |
|---|---|--:|---|--:|
| without the fifth change | 22 freezes and losses of power | | 322 to 728 | 4,681 |
| with all five | 20 of those | 612 | 243 to 623 | 3,773 |
| 3824069, before any | the same | 333 | 145 to 494 | 1,644 |
| with all five | 18 freezes of the leader's machine | | 352 | 745 |

**These show no gain, and cannot show 500 ms,** since a gap of 612 came with no fault. In each long gap the reads stopped for as long, which suggests that a gateway or the recorder stood still. We did not keep the histories of the first
three runs, so their gaps of seconds are unexplained. In the last, the three gaps of over 500 ms that spanned a freeze had begun 210 to 310 ms before it, and commits were back within 440 ms of every freeze. A fourth, of 649 ms, began half a second after one.

## Options

| | |
|---|---|
| Routers tell a new leader when they last heard each checker | A checker reports through two routers only, so the leader would have to hear from all of them first. That takes about as long as the checker's own next report |
| Shorter timeouts | A stall of 100 ms at each end and a heartbeat already make 250 |

**A wrong guess.** That the slow seeds were an election followed by the checker's whole timeout, because the checker was silent. It was not silent. It was deaf, and its reports kept its seat.
