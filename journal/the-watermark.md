# The watermark: cuts that do not wait

With 48 journals each paused 1% of the time, one of them is paused 38% of the time. Version 0.1 made no cut until
every journal had reported since the last one, so each of those pauses was everybody's. Now a cut covers whatever
is there, and what a paused journal holds lands in a later epoch or goes void.

## What it cost, and what it costs now

`benchmarks/resilience/run.py journals`: 48 journals, 12 storage processes, 2 gateways and the load generator on one
quiet 32-core machine. The peak mix, open loop, at half of the rate that keeps every p99 within 100 ms. Pauses are
`SIGSTOP`, of the leader alone or of the whole group. The old rule is `wait_for_all` in the sequencer's settings, last
present in ea7927f, and is the only difference between the two builds.

![p99s under each kind of pause](figures/paused-journals.svg)

The data: [waiting for all](figures/paused-journals-wait-for-all.csv), and the [first](figures/paused-journals-cuts-first.csv) and
[second](figures/paused-journals-cuts.csv) runs of cuts.

| paused | wait for all: commits/s | commit p99 | cuts: commits/s | commit p99 | read p99 | void attempts |
|---|---|---|---|---|---|---|
| nothing (three sales in each run) | 4,391 to 4,430 | 23, 28, 47 | 4,387 to 4,413 | 24, 26, 50 / 22, 25, 25 | 8.5, 8.6, 13 / 7.9, 8.9, 9.6 | 0, 2, 232 / 0 |
| leader, 50 ms | 4,386 | 91 | 4,419 / 4,406 | 35 / 28 | 11.6 / 9.3 | 139 / 160 |
| leader, 500 ms | 4,405 | 305 | 4,413 / 4,408 | 29 / 25 | 10.3 / 9.3 | 15 / 41 |
| leader, 5 s | 4,412 | 264 | 4,425 / 4,386 | 29 / 23 | 10.2 / 8.6 | 3 / 7 |
| whole, 50 ms | 4,401 | 79 | 4,419 / 4,400 | 29 / 25 | 9.6 / 8.3 | 116 / 87 |
| whole, 500 ms | 4,400 | 789 | 4,421 / 4,384 | 24 / 23 | 8.9 / 8.4 | 11 / 23 |
| whole, 5 s | 1,839 | 5,100 | 4,398 / 4,387 | 26 / 24 | 8.8 / 8.6 | 0 / 0 |

Milliseconds; two runs of cuts (14da437 / 08a95e9), with 12 s or about 53,000 commits for each figure, and one of the old rule with 7 s.
No client saw an error. The first run began on a cold cluster, whose first undisturbed sale had a p99 of 50 ms, and its next row is
1.35 times the median undisturbed p99. The second run has a warm-up. Its worst p99 is 1.10 times the undisturbed median for commits,
and 1.04 for reads. Sales this short hold a single pause of 5 s, which is 0.9% of all journals' time in 12 s and 1.5% in 7 s.

Short pauses cost more than long ones, because it is the *start* of a pause that catches appends.

## Against the model

A sampling model from the design has 48 journals paused for 40 or 1,000 ms. It puts the p99.9 of a
checkout at 53 and 1,009 ms when waiting for all, and at 58 and 104 ms with cuts. The running system has the same shape:
waiting costs about the length of the pause, and cuts cost one deadline and a retry, whatever the length.

It differs in two ways. In the model, waiting for all stalls a third of the *reads*, because a read there must wait for the
watermark to pass the present. Our old rule was kinder than the textbook's: it stamped last too, so a read took the last cut
as its snapshot and did not wait. Only commits show its cost, and the comparison flatters it. And a paused leader costs the
old rule no more than 300 ms, because its followers elect another, which the model leaves out.

## Why routers report, and not journals

The design had each journal tell the sequencer its position once the entries had left for the routers. But "left" means
written to a socket. If the journal then freezes whole with the bytes still in its process, the cut covers entries that no
router can get, and every stream stops until it wakes. That is the stall that we set out to remove.

So routers report what they *hold*. For each journal a cut takes the best router of each shard, and then the worst shard.
It is the same number of hops (journal, router, sequencer, router), and it has three more effects:

- The sequencer hears from the routers only, in one message for all journals.
- A router that is slow or out of credit holds the cut back, unless its twin keeps up. So back-pressure needs no mechanism of its own.
- A router may lack an entry that its twin reported. It keeps a little of what it has merged, so that its twin can fetch it.

We did not build the other way, so this rests on the argument and on two stories in `crates/commit/router/tests`, not on a measurement.

## What is left: the other roles

`run.py roles` pauses every process for 100 ms, 1% of the time. One run of 12 s for each row at 4,400 commits/s, on 14da437.
In so short a run the sequencer's leader is paused about once, so p99 falls on either side of that one pause by luck.

| paused | read p99 | p99.9 | commit p99 | p99.9 | errors | new generations |
|---|---|---|---|---|---|---|
| nothing | 8.4 | 15 | 33 | 68 | 0 | 0 |
| everything | 25 | 102 | 98 | 126 | 0 | 0 |
| sequencers | 18 | 95 | 40 | 123 | 0 | 0 |
| checker | 8.3 | 16 | 37 | 123 | 0 | 0 |
| routers | 7.4 | 16 | 23 | 46 | 0 | 0 |
| storage | 5.7 | 10 | 18 | 24 | 0 | 0 |

Routers and storage have twins, and their pauses vanish. A gateway, a checker and the sequencer's leader have none, so theirs
are felt in full by those who need them.

**Snapshots.** The first version used Raft's read index: gateway, router, leader, followers and back, six hops (b623ca0 is the last
commit with that code). Since c5ab4a2 the router asks all three replicas itself and counts the majority, which is four. We did not
time the two against each other. Since 5e5753d two followers are enough, if neither has logged a cut that the router lacks. I hoped that
this would hide the leader's pauses from reads. It does when the leader stops between cuts, and on a quiet cluster. Under load a cut is
nearly always in flight, and the p99.9 of 95 ms above shows a pause that was not hidden. Hiding those too would need followers to
publish cuts, and then the leader's word would no longer be enough for the common case. (A follower could first vouch for such a cut, and say so in
every later testimony. That is a second round and a new rule of safety, and commits would stall all the same, so it is not built.)
Followers [do now publish cuts](fewer-hops.md#followers-count), and no snapshot needs the leader.

**Epochs stand still** while the sequencer is paused or cannot commit. Its pauses above voided no attempt.

**Checkers** first lost their seats after 400 ms. In the simulator's failover scenario, 600 seeds, that left 30% of failures with a gap of
300 to 600 ms. At 250 ms, with each report sent by two routers so that one router's pause cannot unseat anybody, it is 3.5%.

## What went wrong on the way

- A backlog between a journal and the routers made entries late, so they went void, so they were retried, which fed the backlog. The
  simulator found it as a run that never ends. A tail now names an epoch that has passed, and the journal leaves out what is void already.
- A router that had missed cuts asked for one page of them each time that a new cut arrived. With small pages it never caught up.
- With one link cut, between a router and the sequencer's leader, a gateway that could reach only that router got no snapshot for as long as the
  cut lasted. The fault test on real processes found it. Such a router was made to poll the followers.
- That cured the reads and not the commits. One cut link can part one twin from a journal's leader and the other twin from the sequencer's, so that
  nobody can report what the journal holds. Followers then passed reports on. Both cures have given way to [detours](cut-links.md).
