# Fewer hops from the journal to the stream

## The problem

More than half of a contested row's [hold](hand-overs.md) is the way from an append to its receipt. It took nine hops: gateway,
journal's leader, follower, leader, router, sequencer's leader, follower, leader, router, gateway. On 91 machines that was 32 to 36 ms.
Twice the way goes back to a leader only so that it can count to two. It is now eight hops, and the waits between them are shorter.

All figures but those marked *real* are from `contention` at 150,000 commits/s, with syncs of 0.4 to 1.6 ms and the batching waits of
500 nodes. It charges nothing for a message. It has since run on [separate machines](earlier-figures.md#the-targets-fleet), where the hosts' noise hides what it gains. On one machine this and the other changes for width together [cost 7 to 13%](earlier-figures.md#one-machine) at the median, inside the spread of the runs. We suspect these messages.

## Followers count

Each replica of the sequencer tells the followers how far it has synced, and a follower counts those as its leader does
(`consensus/src/group/tally.rs`). All three push each cut, and a router takes the first.

| option | why not |
|---|---|
| The leader syncs before it sends, so a follower's own sync makes two | No new message, but the syncs no longer overlap. A real one takes about 1 ms, which is half of the hop. Not built. |
| Only the leader announces its sync | A leader that freezes during that sync leaves a cut that both followers hold and neither may publish. Not built. |
| **Everyone announces** | Chosen. A cut costs 4 more messages among the replicas, and 2 more to each router. |

A snapshot used to be the leader's newest cut. Now a client may have seen a newer one. So a router asks all three what they have
*synced*, and answers with a committed cut that is as new as two of the answers. That rule was there already, for a paused leader, and
is now the only one. We first asked what they had *logged*, and each snapshot took up to 0.6 ms longer.

The p99 of commits in ms, for three seeds. *Frozen* means that every process stops for 20 to 40 ms, 1% of the time. The last column also
has reports that ride, from below. Neither has 7a68471, which reads further ahead and takes some 5 ms off at a round trip of 4.5.

| round trip | before | after |
|---|---|---|
| 3 ms | 73, 72, 72 | 70, 69, 70 |
| 3 ms, frozen | 84, 83, 82 | 83, 79, 79 |
| 4.5 ms | 103, 102, 102 | 98, 98, 98 |
| 4.5 ms, frozen | 108, 109, 110 | 105, 105, 104 |
| 7 ms | 156, 154, 155 | 149, 148, 148 |
| 7 ms, frozen | 161, 162, 164 | 155, 155, 155 |

The sequencer sends routers 45% more messages in all, snapshots included. *Real:* on one crowded machine with four journals, a commit of peak
took 2.57, 2.58 and 2.57 ms of processor time before, and 2.53, 2.56 and 2.65 after. With the sequencer's leader frozen, the longest gap in reads
was 61 ms and in commits 224, in one run.

**The price** is paid when a replica is down. Reads then wait for both remaining disks and for the link between them, where the leader's
word used to do. And in 4,000 simulated losses of a machine, 11.2% of gaps in commits were 300 to 600 ms, against 8.8% before. Longer ones
were as rare as before, at 0.1%. Most of the rise is where a checker dies with the leader, and we have not found why.

## The journals: built, and left out

The same rule takes a hop out of the journals, if routers tail followers. 9d78ba2 is a prototype, and d7706e0 removes it. It does not
follow a change of leader. At a round trip of 4.5 ms:

| routers tail | p99 | frozen, 48 journals | a fifth of nodes slow, mean of five seeds | slices | messages among replicas | *real* ms for each commit |
|---|---|---|---|---|---|---|
| the leader | 98, 98, 98 | 105, 105, 108 | 99 | 1 | 1 | 2.53, 2.56, 2.65 |
| one follower for each twin | 95, 95, 95 | 103, 102, 106 | 96 | 1 | 1.6 | 2.72, 2.66, 2.95 |
| both followers | 95, 94, 94 | 101, 100, 104 | 94 | 2 | 1.6 | 2.88, 2.64, 2.76 |

The slow nodes are journals, routers and the sequencer's followers, at 1.5 to 4 ms more each way. That column has the shorter tick, and
later changes to reading ahead.

So it gains 2 to 5% where messages are free, and costs about 7% in processor time where they are not. With one follower for each twin, a
router also lags whenever any of its 48 followers is frozen. With both, a journal sends twice the slices, and real machines queue above
about 50,000 packets a second. A run on separate machines could still overturn this.

## The three waits

A journal spaces its batches and a router its reports by half a tick, and the sequencer its cuts by a whole one. Each row changes one
thing, at a round trip of 4.5 ms and a tick of 4. Messages are for each commit, at a fiftieth of the real load, so they understate what a
removed wait would cost.

| change | p99 | slices | messages to the sequencer |
|---|---|---|---|
| none | 93.0, 92.7, 93.4 | 2.9 | 3.3 |
| a tick of 2 ms, for cuts only | 91.3, 91.9, 92.1 | 3.0 | 3.3 |
| no spacing of batches | 92.6, 93.5, 93.8 | 3.0 | 3.3 |
| four batches in flight, not two | 91.6, 92.2, 92.6 | 3.7 | 3.4 |
| no spacing of reports | 90.8, 91.2, 91.6 | 3.0 | 4.6 |
| no limit on batches or reports | 89.7, 89.9, 89.1 | 4.8 | 5.9 |

- **Reports ride.** One now leaves beside any request for a snapshot, where it costs no packet. That gained 0.2 ms at the median here, where
  such requests are fifty times rarer than at the target.
- **The tick is 2.5 ms at 500 nodes, not 4.** *Real:* that took 4 to 5 ms off a receipt on 91 machines, before the changes above, and routers did not notice. Here it takes
  1 ms off the median and 2 off the p99, except with freezes at a round trip of 3 ms, where the p99 was 76, 79, 79 before and 78, 79, 82 after. Five cuts may be in flight, not three, so they span as long as before.
- **Batches stay as they are.** Two in flight bind before the spacing does, and more cost a slice to every router.
- **The waits cannot be aligned.** A hop varies by as much as a tick, so no phase would hold. And a cut already leaves at the first
  report after its tick.

## What testing found

Six planted bugs in the counting and in the snapshots are each caught within 200 seeds of the simulator, which now also looks for published
cuts on the disks. Forgetting a restarted peer's syncs, and not counting while the voters change, each have a story. Two guards rest on
argument alone, since no test fails without them: a replica announces nothing while it rejoins, and no entry of an earlier term.

A hostile review found no fault in the counting, and [an older one](a-replica-that-comes-back.md#a-leaver-that-helps-to-commit) that could lose a commit.

## What we would try next

Slices that go to the routers before they are committed, while the journal tells the sequencer itself. That takes out a hop and the wait for a
report, with no second copy. But routers would have to take entries back, and the sequencer would hear from every journal.
