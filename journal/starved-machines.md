# Starved machines

## The problem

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
