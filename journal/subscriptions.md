# Subscriptions: a ring, cursors, and one replay for all laggards

The design that Ledgerline is to replace kept a queue for each subscriber, so one slow subscriber could use up a router's memory. Ours has no such
queue. A subscriber is a cursor with credit into a ring of fixed size. Off the ring it is replayed from the journals, and behind their
start it copies a sister. Version 0.1 was already built this way: with a subscriber frozen while 0.76 GB went by, its largest router had 174 MiB.
What it did suffer from is slow replicas, which doubled the p99 of its reads.

## Choices

**Replay in shared chunks.** The obvious replay reads the journals once for each laggard. After a restart of everything that is 300
passes over every log. A router instead merges one chunk for the keys of all who are passing through it. The furthest behind goes
first and gathers the others, taking turns with the least behind if that is nearer to the ring than to it. (When they always took turns,
two that were a moment apart never met, and 1.9 times as much was built.) With every process killed in mid-sale (48 journals, 300 subscribers,
905 commits/s), the cluster reported itself healthy 0.8 s later, having replayed 18 MB in all and lost nothing.

**The home session never closes.** When a stream falls silent, the subscriber opens a second session at the twin, takes batches from
whichever is ahead, and closes the second once home has drawn level. Moving over outright would need a second mechanism to move back,
and every pause of the sequencer, which looks the same, would reshuffle the load. Here a false alarm costs three messages, so the alarm
can be as short as 10 ms. (Streams do now move, when a router is [slow and not silent](slow-routers.md).)

**Large epochs go in parts.** A batch was first a whole number of epochs. A 170 MB commit took longer to send than the alarm, so it was
sent again to each new session: 470 GB in all, with routers at 4 to 5 GB. A 35 MB commit cost 666 MB. Now a place in the stream is an
epoch and a number of bytes, which means the same at every router. The 35 MB commit costs 161 MB, for three replicas and a checker (2cfab15).

**A slow replica is tried only with copies.** Gateways first shunned a slow replica for a time, and then risked a real read on it. With
100 ranges and 16 workers, a worker reads a given range only a few times a second, so nearly every shun would have lapsed before the next read. Now a
suspect gets duplicates of reads until it answers four in a row promptly (cf8f3d2). This was reasoned, and the two were not measured side by side.

## Laggards

`benchmarks/resilience/run.py laggards`: 48 journals and 300 subscribers on one quiet 32-core machine, at 905 commits/s, which is half
of what that machine carries in this shape. "Slowed" is stopped for 90 ms in every 100.

We first compared whole sales, and saw p99s half as high again with laggards. But on a virtual machine the p99 follows the time that the host takes away: six
undisturbed sales had read p99s from 7.5 to 23.5 ms, for 8 to 69 stolen seconds. So one sale now goes through the states in turn. These are means of each second's p99, in
milliseconds, from one run for each group of rows. No client saw an error, `verify` passes, and no router passed 134 MiB.

| | seconds | commits/s | read p99 | commit p99 |
|---|---|---|---|---|
| **turns of 15 s:** undisturbed | 60 | 906 | 6.5 | 19.8 |
| ten slowed | 60 | 902 | 6.5 | 19.2 |
| one frozen for 24 s | 24 | 912 | 6.3 | 18.7 |
| it catches up by replay, in 0.1 s | 10 | 912 | 6.9 | 19.4 |
| **turns of 2 s:** undisturbed | 80 | 908 | 4.5 | 16.9 |
| ten slowed | 40 | 903 | 6.8 | 20.5 |
| one frozen | 40 | 899 | 4.9 | 18.0 |
| **version 0.1, turns of 15 s:** undisturbed | 30 | 201 | 5.7 | 33.5 |
| ten slowed | 30 | 199 | 12.4 | 35.2 |
| one frozen for 24 s | 24 | 200 | 6.5 | 40.5 |

A laggard costs nothing while it lasts, but its **onset** does, as the short turns show. Each of 16 gateway workers finds out about each of ten replicas with a real read, which waits 10 ms
for its hedge, and 160 reads are about 1% of those in two seconds. The count is fixed, so it matters less the busier the cluster is. The first two groups ran an hour and some commits apart, and we do
not know why their undisturbed p99s differ.

`run.py freeze --subscribers 300 --rate 900 --events 200 --seconds 60` froze one subscriber for ten minutes on the quiet machine, while 64 KB rows of its range were rewritten
60 times a second. This is one run, on 31a6907, and the machine's capacity was not measured again for it.

| | seconds | commits/s | read p99 | commit p99 |
|---|---|---|---|---|
| undisturbed, a minute before and a minute after | 120 | 902 | 5.0 | 17.6 |
| one frozen | 600 | 900 | 5.4 | 18.5 |
| just after the thaw | 10 | 885 | 5.6 | 17.2 |

Over the freeze the p99s are 8% and 5% higher, within the 10% that we aimed for. Two of its ten minutes were not (7.1 and 8.8 for reads, 21.7 and 25.1 for commits), and in those the host took 1.2 and 2.0 cores,
against 0.3 at most in any other. In the half of the sale's seconds in which it took least, reads have 4.5 either way, and commits 16.8 against 16.4. The subscriber missed 2.31 GB, copied 28 MB from a sister and was level in 0.5 s.
No router passed 132 MiB, the sale saw no error, `verify` passes and the audit is clean. An earlier run among 30 subscribers, on a busy machine, missed 2.38 GB and was level in 0.7 s, with routers at 192 MiB.

With all three replicas of a range frozen (`lost_range`, 300 subscribers), `psql` got 40001 after 2.00 and 2.04 s, its own start included.
Commits were held back from the second second, and reads of other ranges kept a median of 1.7 ms. No router passed 161 MiB. Two seconds after the
thaw everything was as before.

## Memory that no share counted

On the fleet, with 48 journals, 300 subscribers and 12 routers, a bulk load took routers to 400 MiB, against a limit of 256. They stayed there, and the sales that followed
took them to 430. The shares bound what is *in* the sockets' buffers, but an emptied buffer kept up to 1 MiB, a connection has three, and a circuit kept up to 256 KiB more. One burst of large
commits grows them all, for every peer. Now each keeps 64 KiB.

This is one busy machine with 48 journals, 48 subscribers and one shard, loading 10 million rows over 64 connections. Each figure is one run, and memory is the larger router's, in MiB.

| an empty buffer keeps | 1 MiB | 64 KiB |
|---|---|---|
| most resident | 283, 293, 281, 280 | 163, 153, 165, 183, 166, 180 |
| 6 s after the load | 262, 268, 256 | 131, 119, 121, 122 |
| during 20 s of `peak` after the load | 257 to 275 | 125 to 139, 125 to 140 |
| the load, in seconds | 10.3, 14.5, 8.2, 8.3 | 26.0, 15.0 (both beside a build), 7.7, 15.8, 7.3, 6.2 |
| the load, in the cluster's processor seconds | 135, 116, 121 | 122, 143, 116, 114 |
| `peak`, in processor ms for each commit | 2.6 | 2.3, 2.6 |

Having the allocator return free pages at once, instead, still reached 247 MiB and stayed at 229, so most of the excess was in use. This cluster has no switches, no TLS and few gateways,
and the fleet has not been measured again.

## What a cut costs

Every cut is a packet to every subscriber, whether or not it has changes for it, because a replica may answer only for epochs that it knows are complete.
That is the main cost of width. The same machine carries 8,800 commits/s within 100 ms with 12 subscribers, and 1,800 with 300. So the time between cuts
grows with the number of nodes and with the subscribers for each router (`Topology::tick`), and gateways and checkers are sent to first. An idle cluster cuts
ten times a second, and its 456 processes (without gateways) then use 1.0 core. The tick of a wide cluster was [later shortened](fewer-hops.md#the-three-waits).
