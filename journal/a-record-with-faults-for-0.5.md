# A record with faults for 0.5

A tester, a model that had written none of the code, recorded what clients sent and got back while machines failed, and read what 0.5 changes on the commit path.
It found **one way to a second history, and one outage that needed an operator.** Both are mended. It wrote those two fixes itself.

## The runs

Each was made by a recorder with a model, kept outside the repository: five machines as network namespaces, TLS, and about 110 clients in one database for each meaning of READ COMMITTED.
They ran on eight cores of a host with 32, which builds and other tests kept saturated, and some runs overlapped. *Load* is the host's mean load average, and *pressure* the share of time in which some task waited for a processor.

| run | commit | seed | faults | load, pressure | commits | longest read, gap | verdict |
|---|---|---|---|---|--:|---|---|
| 1 | 13bfde8e | 501 | All, for 180 s: 9 were dealt | 189, 78% | 333,146 | 1.76 s, 0.11 s | **Failed:** a, b, c |
| 2 | 13bfde8e | 502 | Old disks and blackouts, on volumes | 144, 78% | | | **No verdict:** the recorder cannot put an old disk on a volume, and stopped at its first fault |
| 3 | 13bfde8e | 503 | All, for 180 s: 13 were dealt | 133, 77% | 294,936 | 1.79 s, 0.34 s | Held |
| 4 | 13bfde8e | 504 | All, for 100 s with twice the crowd: 2 were dealt | 144, 81% | 95,532 | 2.06 s, 0.24 s | **Failed:** c, d |
| 5 | 13bfde8e | 505 | 17 blackouts, which lose all that was not synced | 121, 57% | 36,096 | 1.11 s, none | Held |
| 6 | 13bfde8e | 506 | 7 old disks | 156, 89% | 27,724 | 0.56 s, 0.50 s | Held |
| 7 | 0.4.1 | 501 | As in run 1, for comparison | 127, 81% | 352,978 | 1.74 s, 0.10 s | **Failed:** a, and b for the listeners |
| 8 | 13bfde8e | 508 | 23 crashes, pauses, cuts, lost disks and flurries in 150 s | 142, 82% | 120,624 | 1.86 s, 0.44 s | **Failed:** c |
| 9 | 56dcabe4 with the two fixes, less optimized | 509 | 19 blackouts, crashes, pauses, cuts and flurries in 150 s, at half the pace | 142, 81% | 46,282 | 1.91 s, 0.75 s | **Failed:** c |
| 10 | 902aee43, which has the fixes, less optimized | 510 | 13 crashes, pauses, cuts, old disks and flurries in 80 s, at half the pace | 102, 73% | 66,910 | 1.73 s, 0.31 s | Held |
| 11 | 319ca6e9, which lacks them | 511 | 14 of as many kinds, in 90 s | 130, 68% | 125,346 | 1.73 s, 0.48 s | Held |
| 12 | 9bf9b6da, optimized and with the fixes. Started by a model that wrote other parts of 0.5, on twelve cores | 601 | All, for 180 s: 14 were dealt | About 90 | 394,075 | 1.71 s, 0.47 s | Held |

**No run lost a commit, applied one twice or in part, panicked, or needed an operator.** A `scale` in a flurry took 83 to 114 s, and 65 s on 0.4.1, which is why so few faults were dealt. These were the breaches:

- **a. A rolling restart of 37 processes had not ended after the recorder's 180 s (D11).** It was at the 31st, and 0.4.1 at the 33rd. That of run 3 took 162 s.
- **b. A consumer and two listeners heard no more (D76, D33).** Their gateway's machine had been frozen and replaced, and they had neither a timeout nor keepalives, which the promises ask of clients. So the model judged little of one database in run 1. From run 3 on, a silent consumer connected again after 15 s.
- **c. Four times, at PostgreSQL's READ COMMITTED, an `UPDATE` by key changed no row, although a row had that key throughout.** Each had waited for a transaction that deleted or moved the row, and inserted another under its key. PostgreSQL does not find that new row either (D116), and version 15 gave `UPDATE 0` when the move was tried on it. That is [as documented](../docs/read-committed.md), and the model does not allow for it.
- **d. One read failed with 40001 after 2.063 s (B6),** at the gateway of a machine that had just been cut off. The gateway gives up after 1.7 s, and the processors were 98% busy, but the load was not shown to be the cause.

## What was found

### A stalled sync beside a dead leader

The sequencer's leader died while one follower's sync stalled for 3 s. The cluster then stayed down until `force-rejoin`. Release 0.4.1 passes the same test.

Every vote waits for the sync, even a trial one, and a replica does not stand for election with an unsynced log. So the stalled follower said nothing, and the other took itself to be [out of touch](every-witness-is-heard.md#a-replica-that-has-been-out-of-touch). It then waited for the dead machine.
The simulator had missed it because its storms bring every machine back.

A replica that has heard nobody for a second now probes the others. A probe is answered from memory, and any answer shows that its sender has outlasted the leader.

| other options | why not |
|---|---|
| Send trial votes without waiting for the disk | A candidate whose real request is held back may still be silent for seconds |
| Have a stalled replica speak up | A peer of 0.4.1 would not, during a rolling upgrade |
| Probe after 250 ms | An answer counts only if it comes a second after the leader's last word |

Only the probe was built. It sends nothing in a sound group. The test is `a_stalled_sync_beside_a_dead_leader_needs_no_operator.py`.

### Two images beside a replica that was away

Call the sequencer's machines A, B and C. C is out of touch, and A and B commit through a gateway, which is then paused. A and B go back to images from within C's absence, and C returns.
C had not rebooted, so it called no [roll](the-roll-call.md), and could vouch for the others. But it knew no more than the images did. One primary key was inserted twice, in two runs of two.
This takes more old disks than the promises allow, but for that case they promise a stop or a wait, and a witness existed.

From version 10 on:

- A replica that has been out of touch owes a roll call, like one that has rebooted.
- A replica vouches by itself only if it has heard a leader within 2 s. Otherwise it says only that it has kept its log.
- Two that have kept their logs vouch together, since no cut was committed without one of them.

| other options | why not |
|---|---|
| Owe a roll call after every absence, with no third rule | A stall of the network would then wait for a gateway that died last week |
| Judge only by the absence, and not by the leader's silence | A replica that still hears the other follower is not yet out of touch, and would vouch for that one's image |
| List it among the assumptions | The witness exists, and can be waited for |

**The price.** If two of the sequencer's machines reboot together and take over 2 s, the cluster waits for every machine, as after a start of the whole cluster. So a further machine that is off then needs `force-rejoin --trust-disks`.
`status` still says that the whole cluster has restarted. One machine's reboot calls no roll, even while both its peers stall.
The test is `two_images_beside_a_replica_that_was_away_wait_for_their_witness.py`.

The simulator's `out-of-touch` has three new cases for these two finds. Their four mutants, and three older ones of the same rules, were planted by hand and caught by seed 22.

### A check that accused a sound system

Seed 9100043 of `second-history` reported a commit in a second history, although the trace has no append after the fault, and the alarm rose as it should.
A cut of the first history was still on its way when the disks went back. The check took it for the second history's first, and the next one's positions for new commits. It now leaves out that timeline too, and the seed is among the fixed ones.

## What was attacked

| what | how | result |
|---|---|---|
| A replica that is out of touch | By reading, on real processes and in the simulator | The two finds above |
| A start that waits for gateways | By reading, and by blackouts under load | No needless wait with all machines back |
| Digests in cuts, and the cut ahead of each append | By reading for refills, trimmed logs, new leaders and the step from version 9 to 10, and by the runs | No false alarm |
| Marks of locks, and parent locks | By reading, also for how 0.4.1's stores, caches and logs take a mark | Nothing |
| `promote`'s claim and handover | Only by reading | Nothing |

Neither mixed versions nor a blackout during `scale` were run, and no optimized build with the fixes was recorded. Two prices remain, and both are in [the promises](../docs/promises.md#beyond-one-failure):

- If one replica of the sequencer dies, and a second pauses within a second of that for over 2 s, the cluster needs an operator.
- A start of the whole cluster waits for a dead machine's router, even if that has been relieved and `status` was healthy.

[The list of promises](../tests/promises/PROMISES.md#added-by-05) lacked thirteen that 0.5 makes, and now has them as D404 to D416. The recorder judges only the first of those.

## The simulator

| build | first seed | seeds | failed |
|---|---|---|---|
| 415d031b | 9100000 | 300 each of `out-of-touch` and `storm`, 150 of `second-history`, 100 of `upkeep`, and 60 each of `failover`, `zones` and `on-sale` | 9100043, above |
| with the two fixes | 9200000 | 300 of `out-of-touch`, 200 each of `second-history`, `upkeep` and `storm`, 80 of `zones`, and 40 of `failover` | None |
