# Subscriptions: a ring, cursors, and one replay for all laggards

The customer's fan-out kept a queue for each subscriber, so one slow subscriber could use up a router's memory. Ours has no such
queue. A subscriber is a cursor with credit into a ring of fixed size. Off the ring it is replayed from the journals, and behind their
start it copies a sister. Version 0.1 was already built this way, so we have no run of the failure itself to show.

## Choices

**Replay in shared chunks.** The obvious replay reads the journals once for each laggard. After a restart of everything that is 300
passes over every log. A router instead merges one chunk for the keys of all who are passing through it. The furthest behind goes
first and gathers the others, taking turns with the least behind if that is nearer to the ring than to it. (When they always took turns,
two that were a moment apart never met, and 1.9 times as much was built.) With every process killed in mid-sale (48 journals, 300 subscribers,
905 commits/s), the cluster reported itself healthy 0.8 s later, having replayed 18 MB in all and lost nothing.

**The home session never closes.** When a stream falls silent, the subscriber opens a second session at the twin, takes batches from
whichever is ahead, and closes the second once home has drawn level. Moving over outright would need a second mechanism to move back,
and every pause of the sequencer, which looks the same, would reshuffle the load. Here a false alarm costs three messages, so the alarm
can be as short as 10 ms.

**Large epochs go in parts.** A batch was first a whole number of epochs. A 170 MB commit took longer to send than the alarm, so it was
sent again to each new session: 470 GB in all, with routers at 4 to 5 GB. A 35 MB commit cost 666 MB. Now a place in the stream is an
epoch and a number of bytes, which means the same at every router. The 35 MB commit costs 161 MB, for three replicas and a checker (2cfab15).

**A slow replica is tried only with copies.** Gateways first shunned a slow replica for a time, and then risked a real read on it. With
100 ranges and 16 workers, a worker reads a given range only a few times a second, so nearly every shun would have lapsed before the next read. Now a
suspect gets duplicates of reads until it answers four in a row promptly (cf8f3d2). This was reasoned, and the two were not measured side by side.

## Laggards

`benchmarks/resilience/run.py laggards`, on 08a95e9: 48 journals and 300 subscribers on one 32-core machine, at 905 commits/s, which is half
of what that machine carries in this shape. "Slowed" is stopped for 90 ms in every 100.

| run, in order | seconds | commits/s | read p50 | p99 | commit p50 | p99 | errors | caught up in |
|---|---|---|---|---|---|---|---|---|
| undisturbed | 15 | 908 | 2.1 | 4.5 | 11.3 | 16 | 0 | |
| ten slowed | 17 | 907 | 2.2 | 7.6 | 12.0 | 26 | 0 | 0.1 s |
| one frozen for 24 s | 26 | 903 | 2.5 | 9.3 | 12.8 | 28 | 0 | 0.1 s, by replay |
| one frozen for 90 s | 92 | 905 | 2.5 | 8.4 | 12.9 | 27 | 0 | 0.4 s, by copying |
| undisturbed | 15 | 909 | 2.2 | 5.3 | 11.8 | 20 | 0 | |

Throughput holds, `verify` passes, and the largest router peaked at 186 MiB of its 256. **The p99s are not within the 10% that we wanted.**
They are 3 to 4 ms higher for reads and 6 to 12 ms for commits. We know of no way for one frozen process in 300 to move the median, which
also moved, and the host took 190 processor-seconds from this run against 5 to 13 from those beside it. So it may be noise, but one run
cannot show that. It needs repeating, with disturbed and undisturbed sales in turn.

The ten-minute freezes ran on a shared machine at a load average of 100 to 300, where even undisturbed sales had p99s of seconds and requests
timed out. They say something about memory and correctness only.

| ten minutes frozen | it missed | largest router | afterwards |
|---|---|---|---|
| one of 300 subscribers, 150 commits/s offered | little | 120 MiB | copied a sister, level in 29 s, `verify` passes |
| one of 3, with 32 KB rows being rewritten | 2.68 GB | 193 MiB | copied a sister, `verify` passes |

With all three replicas of a range frozen (`lost_range`, 300 subscribers), `psql` got 40001 after 2.00 and 2.04 s, its own start included.
Commits were held back from the second second, and reads of other ranges kept a median of 1.7 ms. No router passed 161 MiB. Two seconds after the
thaw everything was as before.

## What a cut costs

Every cut is a packet to every subscriber, whether or not it has changes for it, because a replica may answer only for epochs that it knows are complete.
That is the main cost of width. The same machine carries 8,800 commits/s within 100 ms with 12 subscribers, and 1,800 with 300. So the time between cuts
grows with the number of nodes and with the subscribers for each router (`Topology::tick`), and gateways and checkers are sent to first. An idle cluster cuts
ten times a second, and its 456 processes (without gateways) then use 1.0 core.
