# Checking the promises from outside

**Problem.** The simulator shares the authors' picture of the system, and has no real sockets, disks or
supervisor. So [docs/promises.md](../docs/promises.md) was listed from the requirements and the design, and
`ledgerline faults` was written from that list, independently of the database.

All runs had five network namespaces as machines, on one 32-core machine that was shared, at a load average of
20 to 180 and once 440. Verdicts do not depend on that. Gaps do, and are upper bounds.

## Choices

- **A mark in every writing transaction.** The final state then says what became of each one, so an outcome in
  doubt is checked as strictly as a known one. Lone statements cannot carry a mark, and are bounded by counting.
- **One graph for snapshot isolation.** Each transaction is two points, its snapshot and its commit, and any cycle
  is a breach. That replaces a search for each named anomaly, and covers the reads of transactions that failed.
- **Clients are never cut off from their gateway,** because a gateway that has lost the cluster is the one most
  likely to answer wrongly.
- **Gaps come from probes that touch eight partitions.** "Something committed somewhere" would hide a dead checker.

## Can it fail?

It fails PostgreSQL at READ COMMITTED (2,339 violations in 10 s) and passes it at REPEATABLE READ. We also planted
ten of the simulator's bugs in the real binary, and ran each for 15 to 120 s under the faults that suit it.

| planted bug | result |
|---|---|
| an entry commits after its deadline | caught, in flurries |
| intents are not checked | caught, with no fault |
| pending deltas are not counted | caught, with no fault |
| deltas pass although reads are not validated | caught, with no fault |
| a read waits for longer than two seconds | caught, with a whole range frozen |
| a replica answers for an epoch that it has not applied | missed with one replica frozen; caught in flurries |
| an unknown outcome is reported as an abort | missed with machines isolated; caught with them deafened |
| a range that was read holds no shared intent | **missed** |
| an empty replica takes itself for whole | **missed**, twice |
| a read joins a request for a snapshot that is in flight | **missed**, twice |

So the simulator is the sharper tool, and this one is the more real. We did not establish why the last three get
through. The last needs a commit to be acknowledged within one loopback round trip, and this kernel cannot delay packets.

Planting them showed a hole in the first 362 faults: none lasted over 4 s while a gateway was cut off, and a commit is
patient for 5, so not one client had seen 40003. A fifth of all faults now last 6 to 8 s.

## A second reading of the documents

Someone else who had written none of the database later listed the promises again. Nothing checked advisory locks, rights,
databases, slow transactions, lanes or draining under faults, and no fault was aimed at a switch. The new clients run beside
the old ones, whose mix is as it was. The test's client had also been hiding 57P01 behind the lost connection that follows it.

| planted in the real binary | caught as |
|---|---|
| a commit does not check its session's advisory locks | `Locks`, with a gateway cut off for 20 s |
| a transaction's advisory lock takes nothing | `Locks` |
| a lease of one second | `Locks`, with machines isolated |
| a refresh overlooks a column that was read | `Counters`, by the prices |
| a checker accepts a snapshot that it has forgotten | Missed at first: the row changed too often to be forgotten. `Counters`, once it was quieter and the history was cut to 1,000 changes |
| a gateway misses some changes of schema | `Catalog` and a refused login, missing one in three. Missing one in eight, only other checks fired |
| a gateway stops without draining | `Drains` |
| 57P01 is sent after the statement has run | `NeverHalfApplied` |
| one lane is stuck | `Recovers`. An earlier form of this bug, which needed a large commit to go void, was missed |
| a switch is not restarted | `Recovers` |

**The first full run found a bug.** A session was told that it had lost the advisory lock that it was just taking, 0.2 s after a
checker's machine went down. Locks relied on a *claim* to move the snapshot past the last holder's commits. But claims only save work,
and a new checker gives turns before it has caught up. Restarting the checker at each quarter of a millisecond of a simulated hand-over
reproduced it, and showed worse: a transaction that waited for a lock and then only read could miss the holder's commit, and succeed.
Now a session checks that its snapshot shows the lock as its own, and a transaction's lock is a real write. Holding back a new
checker's turns would not have been enough, since claims are also lost, and history is forgotten.

The same reader checked the changes to the simulator. Its oracle now lets a delta pass a replacement, and takes the snapshot that
allows this from the gateway. That is sound whoever chooses it, because every read is compared there. Three new mutants, of the kind
that the old rule forbade outright, are caught within ten seeds. The auditor now accepts a slow page, which no promise forbids.

## A third reading

A third review, independent of the database and of this test, read the second's checks and found that each can fail. Three were
looser than their promises. A session could commit under an advisory lock that had gone to another, if the two did not interleave.
A drain was judged only by transactions that had reached their commit. And four tables were read at the end, and never compared. All are now tighter.

The larger hole was in the faults. A disk was only ever lost while both its peers were up to date and awake, when forgetting does no
harm. So nothing tested that a replica catches up before it votes or answers. The new faults are `amnesia`, `move-and-forget`,
`reshape-and-forget`, `starve`, `stutter` and `unplug`.

| planted in the real binary | result |
|---|---|
| a restarted replica waits for only one peer | `Durable`, by `amnesia`. Missed at first: the laggard was only frozen, and found all that it lacked in its socket. Now it is killed |
| an empty replica takes itself for whole | `WholeSnapshots`, by `amnesia`. Missed in a run of 20 s, when the journals still held everything |
| one replica of the sequencer vouches for a snapshot | `FreshReads`, 141 times. Missed until some clients read one row only: the others soon all waited for a range that was out of reach |
| a row that was fetched ahead outlives its snapshot | `WholeSnapshots`, once in 10 s |
| a router takes its own newest cut for a snapshot | **missed**, three times |
| a router adds a request for a snapshot to one in flight | **missed**, twice |

The last two need one link to be slower than another by a little, and are left to the simulator, which has both as mutants.

## Runs

| commit | faults | operations | beside it | broken promises |
|---|---|---|---|---|
| 2b80b60 | 236, of 14 kinds | 737,779 | peak at 200 commits/s: 180,223 acknowledged, all found | none |
| just before b8e94a3 | 126, of 14 kinds | 386,463 | | none |
| just before 63073de | 29 flurries of 60 steps | 155,621 | | none |
| just before 3578d7b | 12 flurries while growing or shrinking | 103,189 | | none |
| cf7352a | 44, of all kinds | 163,315 | peak at 100 commits/s | none |
| 61054b8 | 103, of all kinds | 323,855 | peak at 100 commits/s: 47,952 acknowledged, all found | none |
| 61054b8 | 101 kills, freezes, power-offs and cut links | 470,308 | | none |
| 61054b8 | 84, of all kinds | | | **`Recovers`, once** |
| a9eeaa2 | 14 long outages, growings and shrinkings | 844,244 | peak at 200 commits/s | none |
| e224782 | 104, of all kinds, from the seed that had failed | 863,129 | peak at 200 commits/s: 96,137 acknowledged, all found | none |
| e2000db | 99, of all kinds | 349,668 | peak at 200 commits/s: 96,217 acknowledged, all found | none |
| just before 0af6784, with the new clients from here on | 6, mostly at switches and gateways | 25,385 | | none |
| efa70bf | 115, of all kinds | 472,530 | peak at 200 commits/s: 120,360 acknowledged, all found | **`HonestErrors`, once**: the advisory lock above |
| d6780c9 | 121, from the seed that had failed | 822,074 | peak at 200 commits/s: 120,247 acknowledged, all found | none |
| d6780c9 | 73, at checkers, switches and gateways | 447,562 | | none |
| e92d059 | 48, of all kinds | 386,455 | peak at 200 commits/s: 48,490 acknowledged, all found | none |
| e92d059 | 106, of all kinds, in two runs | 417,630 | adya | none |
| e92d059 | 64 kills and freezes | 519,761 | peak at 2,000 commits/s: 604,060 acknowledged, all found | none |
| 8055956 | 206, of all kinds, in three runs | 632,937 | peak at 200 commits/s in each: 228,709 acknowledged, all found | none |
| 8055956 | 131, of all kinds, in two runs | 369,338 | adya | none |
| 8055956 | 71 kills and freezes | 634,907 | peak at 2,000 commits/s: 663,334 acknowledged, all found | none |
| 48200aa, with the third review's faults from here on | 77, of all kinds | 446,326 | peak at 100 commits/s: 54,004 acknowledged, all found | none |
| 7614e4e | 502, in six runs | 2,038,535 | peak at 200 commits/s in four, adya in two | **`Recovers`, in four runs** |
| 7614e4e | 61 kills and freezes | 330,018 | peak at 3,000 commits/s: 904,260 acknowledged, all found | none |
| 0a64f55 | 498, of all kinds, from the four seeds that had failed | 1,561,711 | peak at 200 commits/s in two: 280,268 acknowledged, all found. adya in two | none |
| 0a64f55 | 104, of all kinds | 327,464 | peak at 200 commits/s: 132,134 acknowledged, all found | none |
| 0a64f55 | 30 long outages and changes of shape | 331,180 | peak at 200 commits/s: 128,406 acknowledged, all found | none |
| 0a64f55 | 45 kills and freezes | 391,284 | peak at 3,000 commits/s: 725,148 acknowledged, all found | none |

The counts include a few rounds of `calm`, which does nothing: about one in eighty.

In the run of 61054b8 that failed, a long outage made placement rebuild a journal replica on another machine. Asked later to grow
from three journals to five, `scale` refused, because it forms new journals only from the processes that it adds, and
three of those six were on the machine that had been out. The seed is 14066884036104838051. No answer was wrong.
It is fixed in a9eeaa2. One run there gave no verdict: after 71 s the test could not unmount the disk that it had filled.

On 7614e4e `scale` [failed in two more ways](scaling-in-steps.md), each time in a run that had had a long outage. It hung with the seeds 3974147753412826528,
10058534070019272183 and 14083896097592865851, and refused with 10236061678586336032. `verify` passed in all four. They were repeated on the fix,
for 40 to 100 s longer, so that each would get past the fault at which it had failed. A seed fixes the order of the faults, but victims also depend on who leads.

On 0a64f55, three transfers got 40P01, although transfers take their accounts in rising order. That breaks no promise. [The cycles were of our own making](three-failures-explained.md#deadlocks-between-transfers-that-lock-in-order).

The short version in `make test` did find one: after every process was killed, a read could wait 2.6 to 3.6 s, in
3 runs of 8. The wait for the catalog had not been counted against the limit (fixed in dd7e5b6).

## Gaps

The longest time for which a probe at another gateway got nothing done, on 8055956, over three faults each (two for killed storage).
Peak ran at 2,000 commits/s. Beside the test's own clients this cluster had carried about 4,000, and 2,000 with every p99 within 100 ms.
The host's load average was 22 to 30, this run included.

| worst gap in ms, commits / reads | killed | frozen |
|---|---|---|
| sequencer's leader | 65 / 31 | 235 / 229 |
| sequencer's follower | 63 / 29 | 72 / 33 |
| journal's leader | 62 / 33 | 58 / 31 |
| journal's follower | 55 / 37 | 61 / 36 |
| router | 80 / 37 | 57 / 37 |
| checker | 267 / 32 | 297 / 37 |
| storage | 54 / 28 | 50 / 35 |
| gateway | 44 / 33 | 54 / 31 |
| any switch | 61 / 27 | 430 / 224 |
| the switch of the sequencer's leader | 81 / 67 | 243 / 231 |
| any machine | 42 / 30 | 411 / 31 |
| the machine of the sequencer's leader | 56 / 33 | 247 / 237 |

So the limit of 1 s holds, and the aim of 300 ms was missed by a frozen switch and a frozen machine. A kill is cheap here because the kernel closes
the connections: machines that were powered off gave up to 395 ms, in the crowded runs of the same commit. Those also had 813 ms around an isolated
machine, and 1,339 ms with lossy links.

The same run on e92d059 had a worst gap of 306 ms. But its benchmark's reads had a p95 of 2.6 s, against 7 ms here, and we did not find out why.
At 61054b8, on a far busier host, one gap was 1,024 ms, and in two earlier runs, while other work ran at a higher priority, losing one storage process
gave gaps of up to 9 s. Idle gateways were silent at the same moments, and old and new builds side by side then recovered alike, so we put that down to the host.

**On 0a64f55** peak ran at 3,000 commits/s, with a commit p50 of 18 ms. In 15 s without faults, 7614e4e had carried 5,968 and nearly all their reads, though even at 4,000
the p99 of reads was over 100 ms. Most of these are the worse of two faults:

| worst gap in ms, commits / reads | killed | frozen |
|---|---|---|
| sequencer's leader | 82 / 43 | 233 / 46 |
| sequencer's follower | 208 / 39 | 171 / 50 |
| journal's leader | 75 / 36 | 72 / 37 |
| journal's follower | 90 / 42 | 52 / 39 |
| router | 114 / 44 | 55 / 39 |
| checker | 305 / 35 | 69 / 44 |
| storage | 66 / 37 | 155 / 47 |
| gateway | 42 / 25 | 63 / 39 |
| any switch | 76 / 35 | 334 / 35 |
| the switch of the sequencer's leader | 68 / 52 | 370 / 54 |
| any machine | 351 / 36 | 69 / 35 |
| the machine of the sequencer's leader | 176 / 47 | 236 / 47 |

Reads no longer wait for a frozen leader. The aim of 300 ms is missed in four places. The same run on 7614e4e had a worst gap of 464 ms.
There **the benchmark's reads fell behind for good**: 22,500 of 30,000 a second, and two million timed out, while the probes' reads never waited over 140 ms.
The host was shared then, at a load average of 60 against 37. That is the likely cause, and is not proved.

Cutting one link between two live machines was worse than any death, because everyone else still hears both ends.
It stopped a gateway's snapshots for the whole cut, and commits at two gateways for 2.7 s. Both were fixed, and neither
came back in the last runs. A gateway that was cut from a checker waited out the cut, 7.4 s at the longest. One mechanism has
since [replaced those fixes, and cured that too](cut-links.md).

## On separate machines

One run at `daa4b3c`, with the recorder on a machine of its own and the cluster on 15 others: four gateways, three
journals, two ranges. Peak ran beside it, at 3,000 commits/s (half of capacity) during the freezes and single power
losses, and at 1,500 afterwards. There were 31 faults:

- 8 machines frozen for 3 s, and 8 that lost power, dropping what they had not synced
- power lost at once by all journals and sequencers, by all storage, and by all routers and checkers
- 9 partitions: of one machine, one way only, of a gateway from all but its clients, and of a third of the cluster
- the clocks of every journal and sequencer moved an hour, half of them each way
- a storage machine and a journal machine replaced by empty ones, the last as the recording ended

No promise was broken in 295,295 operations, of which 7 ended in doubt. Every order acknowledged to the benchmark was
found, the audit was clean, and `verify` passed. The longest gap in the probes' work at any other gateway, in ms:

| one machine, with | frozen: commits, reads | power lost | cut off |
|---|---|---|---|
| a sequencer (each of the three in turn) | 293, 264 | 280, 261 | 276, 263 |
| a router and checkers | 375, 60 | 315, 90 | 419, 91 |
| a journal's leader and two followers | 105, 54 | 105, 47 | 102, 60 |
| two storage replicas | 85, 51 | 81, 104 | 142, 62 |
| a gateway | 63, 54 | 111, 43 | 86, 63 |
| no fault | 93, 69 | | |

So the limit of 1 s holds, and the aim of 300 ms is missed when a checker is lost. After each freeze and single power
loss, the p99 of commits was over 100 ms for one second of the timeline at most.

**That run is older than the switch.** For 8055956 we could at first get only two machines. So one held a whole
cluster, as three hosts on loopback addresses with a switch each, and the other held the clients, which came in through a TCP forwarder.
The first lost power 12 times, and its clock jumped three times by an hour or two, with peak at 200 commits/s. There was no partition,
and no machine was replaced. All 38,280 acknowledged commits were found, the audit was clean, `verify` passed, and nothing panicked.
Reads were back 1.7 to 3.4 s after each loss and commits after 2.7 to 4.2 s, with the power off for about one of them.

**The verdict on its 156,322 operations was `ReadLimit`, once,** and we did not run it again. A read was sent as the power went, 29 ms after its
gateway was last heard, and its client gave up after 15 s. We think that it waited on a dead connection: a power loss closes none, and a
client that is only listening gets no reset. The check excuses a gateway's silence, but that ended after 1.5 s, when a new process answered.
Commits hung in the same way, and once all three probes did, which shows as a gap of 15.6 s while other clients committed after about 3.
No packets were captured. It was [judged later](#the-read-that-outlived-its-gateway).

**Then six machines were to be had, and a seventh for the clients.** The same code and the same check met 37 faults in 290 s, with peak at
400 commits/s: 8 losses of power, 10 partitions (4 of them one-way), 10 pauses, 8 killed switches, and one machine destroyed and
replaced. **No promise was broken in 189,169 operations.** All 112,763 acknowledged commits were found, the audit was clean, and `verify` passed.
The sale as a whole never stopped for more than 460 ms. Seven operations, none of them a timed read, again waited until their clients gave up
after 15 s. Six were at a gateway that lost its power meanwhile. The seventh was at another, and may have waited for the dead one's advisory lock.

## The read that outlived its gateway

On one machine, `power-off` could not show this, since the kernel told the clients. `unplug` takes the machine's network away first, and gives
it a new one that remembers no connection. That reproduced the verdict at once: in 25 s, 35 operations hung for 15 s, and four were timed reads.

**The test was wrong.** A machine without power sends nothing, and after its restart it does not know whom to tell. No server can
answer such a client, and the limit was always promised only while the client's own gateway runs.

| option | what it would let through |
|---|---|
| Excuse any read during which its gateway fell silent | A read that hangs for good after a short freeze |
| Excuse it if the gateway has restarted | Little, but a client cannot see that, and it would not prove that the connection was dead |
| **Give the clients TCP keepalives, and leave the verdict as it is** | Nothing. A living machine acknowledges the probes, so a gateway that hangs is waited for, and accused, as before |

The probes go once a second, and never give up before the client does. With them `unplug` breaks no promise, and no read hangs.
The first history is gone, so for that one read this remains an inference, from the same symptoms.

## adya

| run | committed | verdict |
|---|---|---|
| no faults; REPEATABLE READ, and READ COMMITTED, as strong snapshot isolation | 3,823 and 3,802 | valid |
| no faults; SERIALIZABLE as strictly serializable | 3,425 | valid |
| 58 faults; REPEATABLE READ as strong snapshot isolation | 14,669 | valid |
| 33 faults; SERIALIZABLE as strictly serializable | 7,521 | valid |
| 26 faults on 61054b8; REPEATABLE READ as strong snapshot isolation | 10,981 | valid |
| e92d059, as strong snapshot isolation: no faults, and 64 | 5,318 and 28,583 | valid |
| e92d059, 42 faults; SERIALIZABLE as strictly serializable | 17,582 | valid |
| 8055956, as strong snapshot isolation: no faults, and 76 | 2,454 and 25,334 | valid |
| 8055956, 55 faults; SERIALIZABLE as strictly serializable | 17,579 | valid |
| 7614e4e, no faults; as strong snapshot isolation | 1,227 | valid |
| 7614e4e, 106 faults; SERIALIZABLE as strictly serializable. Its twin was cut short by `Recovers` | 17,862 | valid |
| 0a64f55, 130 faults; as strong snapshot isolation | 29,188 | valid |
| 0a64f55, 136 faults; SERIALIZABLE as strictly serializable | 22,680 | valid |
| a weaker level: our REPEATABLE READ as serializable | 3,839 | caught, G2-item |
| a weaker level: PostgreSQL's READ COMMITTED as snapshot isolation | 1,941 | caught, G-single-item |
| planted: a replica answers for an epoch that it has not applied | 3,738 | caught, G-single-item |
| planted: intents are not checked; an entry commits after its deadline | 1,504 and 2,440 | **missed**, while our checker caught both in the same runs |

**The two runs with faults failed at first,** with aborted reads of three transactions. Each had ended after 5 to
7 s, which is when a commit gets 40003, and adya's PostgreSQL client files every error from COMMIT as an abort. So
the test was wrong. We gave adya a client that differs in filing 40003 as unknown (`ledgerline faults adya`), had it
reviewed by someone else, and repeated both runs with the same seeds. Each then met two 40003s, and passed.
