# Starved machines

**The problem.** A host that is short of processors makes a machine slow but never silent, and nobody can go around a checker, the sequencer's leader or a client's own gateway.
**The decision.** Placement moves the first two to calmer machines. A gateway lowers the weight that it gives a load balancer, and closes idle sessions beyond its share.
**The number.** A role leaves in 0.7 s, where it took 5 to 9. With one gateway of five starved behind HAProxy, a commit's p99 is 1.13 to 1.17 times the undisturbed one, and about three times without weights.

The last two sections have those figures. The others tell how things stood in version 0.2.

## What we met

On [91 shared virtual machines](a-wide-cluster.md), about a fifth were *starved* by their hosts at any moment, for one to five minutes at a time.
Such a machine is never silent, so nothing replaced it. Each message through it just took 3 to 10 ms longer.

Gateways go around slow storage and journals, and subscribers around [slow routers](slow-routers.md). Nobody can go around a checker or the sequencer's leader. One starved machine
of the checkers' six was in 40% of all checks, and made the mean check 10 to 15 ms in place of 5.

## How to tell

| signal | good machines | starved ones | |
|---|---|---|---|
| Steal time, as a share of all cores | 0 to 6% | 20 to 50% | Accrues only while a core wants to run. A machine would look better as soon as its seats had left |
| Steal time, as a share of the time wanted | | | Not measured. The kernel counts in hundredths of a second, and a standby wants few of those |
| Round trips, as gateways see them | | About twice as long at 20% | Nobody asks a standby anything. A hot checker is slow on any machine |
| **How late a sleeping thread wakes** | 0.1 to 0.2 ms | 0.5 to 1.8 ms | The same whether the machine is busy or idle |

Each process has a thread that naps for 20 ms, and reports its mean lateness over about two seconds. The time that it spent in
our own kernel's queue is taken off. So our own load does not count: on a host of 32 cores with a load average of 50 to 130,
checkers reported 0.07 to 0.11 ms. The fleet's figures above come from a separate probe.

Later this thread ran on 67 machines. It read 0.1 ms where nothing was stolen, about 0.35 at 20%, and 0.8 to 1 at 40%. So the threshold of 0.5 is probably too high:
a checker's machine at 0.45 was left alone while checks took twice as long. We did not record whether any seat moved there.

## Who decides

Placement does, since it already asks every process how it is. It names each seat's next checker in an ordinary proposal. The
sequencer treats that checker like any other that has a seat: it fills in its incarnation, or picks another if it is unfit, before the cut.
So a move is one generation, and no rule of safety has changed. [The rules](../docs/placement.md#starved-machines) compare machines with each other,
so nothing moves when all are starved.

For the leader, we could have reordered the sequencer's replicas and had the first one lead, as in a journal. But then every failover would be followed
by a second change of leader. So placement asks for one hand-over, and a leader that cannot do it at once forgets it.

## Standbys

There was one, and a machine has several seats. A third of the checkers now stand by. With 16 seats on six machines that is four checkers each,
so two machines can be relieved at once, and none ever has more than four seats. The sequencer used to seat the lowest ids first, which would have filled
four machines and left two idle. It now picks the machine with the fewest seats.

A standby takes 21 MB, and 0.4% of a core in an idle cluster. Under load it is sent each cut, which took 2 to 3% of a core at 650 turns a second.

## What a move costs

We ran `ledgerline up` with four seats, and peak at 1,500 commits/s for 80 s. A process was starved by stopping it over and over, for 4 ms in every 9
in the first run and 8 in every 23 in the second. The host was crowded with builds and tests. This is the slowest commit in the two seconds around each move, in ms:

| run | a seat moves | the leader moves | any other second |
|---|---|---|---|
| first | 79, 191 | 113, 73 | 21 to 182 |
| second | 81, 59 | 54, 52 | 33 to 104 |

No request failed or was retried, and commits never stopped for more than 20 ms. Each move came 5 to 9 s after the starving began.
A seat took one generation, and the new leader was elected within 4 ms.

Two more runs offered more than the host could carry, 3,000 and 9,000 commits/s, and timed out from the backlog. Neither saw a 40001. Commits stopped for
40 ms at most in the first, and 70 ms in the second, which had a single seat. In the first, one of four starved processes was not relieved in its 13 s, since it
measured less than the limit. Time in our kernel's queue hides some of a stop.

A new checker reads the last second of its seat's history before it answers. We expected to have to let it do that beforehand. That
would take a new state in the topology, and these figures do not call for it. They are from rates far below a large cluster's, though.
A transaction that is older than that second when its seat moves can fail with 40001, as it does when a checker dies.

The simulator starves machines among its other faults. In 3,000 seeds, placement proposed 624 moves of seats and 437 of the leader.

## Leaving within a second

Three waits made up the 5 to 9 s: a mean over two seconds, a question once a second, and five such answers in a row. Now one process of each machine measures, every 5 ms
where a role could move, and placement asks those machines ten times a second. The limit fell from 0.5 ms to 0.4. A checker that is to gain keys follows them in the stream
beforehand, which we had thought needless. It takes no new state in the topology, only a request that lapses.

`benchmarks/starvation turns` stops all of one machine's processes for 35% of the time, in stalls of 4 ms, and after 5 s goes on to another. Three runs at 1,000 commits/s, on 32 quiet cores:

| seconds until seats left | until the leader left | the slowest commit around each move, ms | errors |
|---|---|---|---|
| 0.7, 0.7, 0.7, 0.7 | 0.7, 0.7 | 42 to 71 | none |
| 0.7, **1.7**, 0.7, 0.7 | 0.8, 0.7 | 27 to 45 | none |
| 0.7, 0.7, 0.7, 0.9 | 0.8, 0.7 | 30 to 66 | none |

The move that took 1.7 s came in the one run that had a generation more than it needed. Moves are a second apart, so it probably waited for that one.

## A starved gateway

A gateway's weight goes by how much its round trips are delayed, beside other gateways'. [The guide](../docs/deploy.md#behind-a-load-balancer) has the rules. A weight alone moves no connection that a pool
already has, so the gateway closes idle ones, once HAProxy's own check has told it its share.

`benchmarks/starvation balancer` has five gateways behind the HAProxy configuration that we ship, and 400 pooled connections at 1,000 commits and 10,000 reads a second. Commit / read p99 in ms, on 32 quiet cores:

| undisturbed | one starved, without weights | one starved, with weights | over the undisturbed |
|---|---|---|---|
| 10.9 / 3.8 | 36.0 / 19.0 | 10.7 / 3.8 | 0.98 / 1.00 |
| 10.8 / 3.7 | 32.1 / 16.5 | 10.2 / 3.7 | 0.94 / 1.00 |
| 11.0 / 3.9 | 31.2 / 16.1 | 10.5 / 3.8 | 0.95 / 0.97 |

**A mistake of measurement.** In those runs the victim's weight was still low from the trial before, so it began with few clients, and only 8 to 16 sessions were closed. They show the steady state, and not the move.
The benchmark now runs its trials in the other order. Two runs of `b8e1cee` in that order, of 8 s each:

| undisturbed | one starved, without weights | one starved, with weights | over the undisturbed |
|---|---|---|---|
| 9.2 / 2.9 | 31.8 / 13.7 | 10.8 / 3.2 | 1.17 / 1.10 |
| 9.3 / 3.0 | 26.2 / 12.8 | 10.5 / 3.0 | 1.13 / 1.00 |

All 80 of the victim's sessions were closed and came back elsewhere, and no request failed. The move falls in the warm-up: for three seconds the reads' p99 was 7 to 14 ms, and then 3 again.

It needs processor time to spare. On six cores that were full, noise closed 122 sessions in the undisturbed trial and 660 in the starved one, whose commit p99 was 202 ms, against 77 without weights.
