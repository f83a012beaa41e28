# The driver: one write for each peer, and a timer of its own

Every message of the system passes through `runtime::drive`. On the test fleet a machine manages at
most 75,000 round trips a second whatever their size, so what counts is system calls and wake-ups.
This page is older than [the switch](the-switch.md): on separate machines, a peer's socket is now a circuit through that.

## A turn

Each peer has a task that reads its socket and queues events. The node's task is woken behind them, so
one turn sees everything that one `epoll_wait` brought. It encodes its outbox straight into each peer's
buffer, and the peer's task writes that once. There are no locks and no channels.

`cargo run --release -p runtime --example costs` bounces 100-byte messages between two threads. Five runs
on a shared 32-core machine with a load average of 21, so the ranges are wide:

| messages in flight | processor time for each round trip, at one end |
|---|---|
| 1 | 7 to 32 µs |
| 16 | 0.7 to 1.9 µs |
| 256 | 0.3 to 0.5 µs |

A lone message costs as much as 20 to 70 batched ones. So a busy process gets cheaper for each message
as its load rises, with no delay added to wait for a batch.

## The timer

The first driver used tokio's timer. I expected it to be late by half a millisecond on average, since
it counts in milliseconds. It was late by more than a whole one, because the deadline is rounded up and
then so is the wait. A sequencer that asked for a cut every millisecond would get one every 2.1.

| timer | late by, at the median | processor time for each wake-up |
|---|---|---|
| tokio's `Sleep` (one run) | 1,109 µs | 34 µs |
| a `timerfd` (four runs) | 27 to 43 µs | 24 to 31 µs |

The `timerfd` won on both. It is set only when the node wants a turn *sooner* than the one already
set, since most turns only push a timeout further away, and it is never read.

## Dead connections

After a partition, TCP backs off for up to two minutes, and would sleep through the healing. Heartbeats
would find that out, but they cost messages on every one of thousands of connections. Instead
`TCP_USER_TIMEOUT` ends a connection whose bytes go unacknowledged for two seconds, and the next message
dials afresh. An idle connection needs nothing, since it has lost nothing. This was chosen by argument,
and heartbeats were not built.

## Acknowledgements are packets too

On the fleet a packet costs about 35 µs at each end, and most streams run one way: from journals to
routers, and from routers to subscribers. There Linux answers every read with a bare acknowledgement.
Clearing `TCP_QUICKACK` after such a read halves those. In a network namespace, with one message every
2 ms, of 30 to 3,000 bytes:

| | packets for each message |
|---|---|
| as it comes | 2.0 |
| `TCP_QUICKACK` cleared after each read | 1.5 |

In a whole cluster (8 journals, 48 subscribers, 500 commits/s) the gain was lost in the noise of a machine
with a load average over 90: bare acknowledgements were 29% and 42% of data packets in two runs without
the change, and 28% in both runs with it. It stays, because it costs one cheap system call where it applies.

## Not built: Unix sockets between processes of one machine

In a profile of `up` under peak, `tcp_sendmsg` took 20% of the cluster's processor time, of which 8% was
waking the reader, which any socket must do. Much of the rest was replies to clients, who need TCP. That
leaves about 5% to gain, on one machine only, for a second transport that fault tests could not cut.

## Tried and dropped: a higher priority for the commit path

Every commit waits for the sequencer, the routers, a checker and a journal, and they use little
processor time. So I expected them to gain from going first on a machine that is full. With the cluster
and its clients confined to four cores, peak in a closed loop, three alternating runs of 3 s:

| those roles at | commits/s with 32 clients | with 256 clients |
|---|---|---|
| nice 0 | 933, 1,198, 929 | 2,516, 2,415, 2,428 |
| nice -10 | 896, 959, 763 | 2,579, 2,389, 1,725 |

There is no gain. My guess is that waking them sooner only makes their batches smaller.
