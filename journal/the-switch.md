# One connection for each pair of machines

## The problem

With 48 journals and 300 subscribers on 29 machines, no rate held a p99 of 100 ms. A lookup took 6.5 ms there and 3.4 ms
with six storage processes, on the same kind of machines. Each gateway thread had a connection to each storage process, so
nearly every lookup was a packet of its own, and a packet costs these machines about 35 µs at each end. The driver batches
for each peer, and with 300 peers there is nothing to batch.

## Options

| | for | against |
|---|---|---|
| All of a machine's nodes as threads of one process | No extra hop | One could no longer be killed, frozen or limited alone. Not built |
| A proxy, with a local socket for each connection | No change to the nodes | Still four system calls at each end for each lookup. Not built |
| Forwarding whole messages | Simplest | A commit of 200 MB or a frozen subscriber would hold up its neighbours, or be dropped unseen. Not built |
| **Circuits through a switch** | Each thread has one socket. A circuit behaves as a connection, so nothing above it changed | Two more wake-ups each way |

A circuit has a window of 256 KiB, which is what keeps a frozen reader from holding up the others. We wrote the cells
ourselves, because the multiplexing libraries end a stream at each hop, and the switch has only to renumber it.

Two things came with it. **A budget of packets**: over it, the switch leaves a gap between writes to the same machine, and
asks that machine to do likewise. Under it nothing waits. And **a home replica**: a gateway's machine keeps to one replica of
each range while that is well, so it talks to a third as many machines.

## Measured

Peak in an open loop, alternately. Each cell is the commit p50 / p99 in ms. The direct runs used the same binary with the switch
passed over. `aa4f99a` is the last commit without it.

| cluster | direct | through switches |
|---|---|---|
| 28 machines, 48 journals, 300 subscribers, 12,000 commits/s, fresh data each time | 51 / 107, 58 / 116, 55 / 115 | 45 / 182, 43 / 92, 49 / 99 |
| 9 machines, 3 journals, 9 subscribers, 8,000 commits/s, budget of 40,000 | 40 / 72, 37 / 69 | 37 / 74, 38 / 64 |
| the same, budget of 16,000 | | 42 / 120, 42 / 82 |

At width the median fell by a sixth. A gateway's machine sent 16,000 packets a second in place of 24,000, a storage machine
5,000 to 8,000 in place of 13,000, and a gateway sent 30 lookups a second twice, not 180 or more. On the small cluster it is a draw, for a third
of a core on each machine. On one starved host it is [a loss](attacking-the-switch.md). We keep the one mechanism, since it
also brings the connections of a large cluster down from thousands on each machine to about a hundred. The budget was 32,000 each way, and [was miscounted](a-wide-cluster.md).

## What made no difference that we could see

By mistake we once ran the same build eight times, thinking that we were changing it. Its p99 ranged from **75 to 166 ms**. The
hosts' other tenants move these figures more than anything that we tried. So for the smaller choices every process changed its
setting by the clock, every three seconds, within one run. Median of eight seconds each, at 20,000 commits/s on 28 machines:

| | commit p50 / p99 | read p50 / p99 |
|---|---|---|
| as it is | 43 / 105 | 14.0 / 46 |
| every thread polls for 300 µs before it sleeps (`a035f3b`) | 49 / 94 | 15.8 / 40 |
| a cut every 1 ms, not 2 | 47 / 104 | 16.1 / 51 |
| no home replica | 45 / 96 | 14.8 / 42 |
| a budget of 12,000 packets | 45 / 91 | 14.6 / 39 |

An earlier round of five gave another order, while its median drifted from 90 to 42 ms. Polling took a third more processor time
and is gone. The home replica is kept on arithmetic alone: with six storage machines it has little to save.

Nor did confining a gateway's machine to four of its eight cores, so that fewer of them had to be woken. On 15 machines, each switching
every 4 s, a claim took 5.8 ms on average with eight cores and 6.0 with four.

## Wrong guesses

- **That packets would fall by four to ten times.** They fell by a third to a half. Starved machines were already batching,
  by being late.
- **That the switch would bring the p99 under the limit for good.** What is left follows the time that hosts withhold. Over one run
  the gateways' share of it fell from 27% to 7%, and a lookup went from 10 ms to 4 with it.
- **That a tight budget is harmless.** Each gap is paid about nineteen times in a checkout.
