# Every witness of a second history is heard

[A second history is noticed](a-second-history.md) if somebody who saw the first is heard in time. Four reproductions showed a witness that existed, and was heard too late or never.
Each now has a rule. None adds a wait to a commit. Two of them cost an operator's command after overlapping faults, and no fault of one machine does.

## A cut ahead of each entry

A reader saw a commit whose writer was still waiting for a stalled journal. Then all machines but the journals' went back to images, and [the commit was dropped in silence](bugs/a-reader-saw-a-commit-that-images-dropped.md).

The gateway now sends `KeepCut` with its newest cut ahead of each append. The cut rides in the entry's own batch, so it is durable before any reader can see the entry. Only committed cuts are named, so the alarm is never false.

| option | verdict |
|---|---|
| Readers wait until a journal has their cut | Tried earlier. No read is answered while the journals stall |
| A cut in each `Append` | A new encoding for the busiest message, to say what `KeepCut` says already |
| `KeepCut` ahead of every append | A message and an answer more for each commit |
| The same, unless this leader has been sent that cut | Built first. A crowd in the simulator sent a third more of them |
| **The same, unless it has been sent one from the last 10 ms** | A busy thread has done so for its earlier commits, and sends next to none more. An idle one's travels in the append's packet |

Both failed `a_crowd_shares_batches_cuts_and_snapshots`, and the first guess was the further messages. It was an older fault that the test had missed by luck: a gateway had strayed to another machine's journal, and stayed.
A busy journal answers a probe with its next batch, so the gateway's own seemed to take 10 ms for as long as another gateway used it. A probe of a local journal is now excused the same wait as an append.

| over 20 sizes of that crowd | with a stray gateway | `KeepCut`s for about 1,500 commits |
|---|--:|--:|
| no cut ahead of entries | 5 | 172 |
| every new cut | 6 | 225 |
| as built, with the probes excused | 0 | 172 |

**What is left:** images of the sequencer from between that cut and the one that covers the entry. That is about 15 ms under load, and up to the 100 ms between an idle cluster's cuts, or longer while the sequencer stalls. The disks are then bit for bit what a loss of power leaves, so no start can notice.
The commit was never acknowledged to its writer.

## A start waits for gateways too

All machines with data went back to images while a gateway that had acknowledged later commits was paused. [The roll call](the-roll-call.md) did not wait for it, so one primary key was inserted twice before it woke.

From version 10 on the list has every gateway, router and checker. The last two remember cuts just as a gateway does. Those that are draining, or that wait for a lost zone, are left out.

- A router's usual report is its answer. A checker answers the call as a store does.
- A gateway's threads are visitors, and nobody can call them. Each notes its newest cut in memory that the process shares, in the turn in which it learns of it, and the proxy answers from that.
- A supervisor already shows the sequencer its disk's topology after each start, until the first answer. That now also excuses its machine's processes without a disk. So a gateway that cannot start holds nobody up.

| other options | why not |
|---|---|
| The proxy answers with the cuts that it has passed on | It passes on none to a gateway that only reads, or in a cluster of over 64 gateways |
| It answers from the reports that the threads publish | They are a moment old, and that moment has the last commits before the pause |
| Give a silent gateway some seconds | It may be paused for a day |
| The supervisor repeats its word until the roll is over | A gateway that it had started long before may have seen anything |

**The price.** After a start of the whole cluster, a machine that has only a gateway and stays off now needs `force-rejoin --trust-disks`, as one with data did. The larger the fleet, the likelier is one such machine after a loss of power.
`status` names it and the command. A start with all machines needs no step, and waits for nothing more, since stores open more slowly than gateways.

**What is left.** A supervisor that has reached no leader since its start excuses a gateway that has. For that to hide commits, the gateway alone must be paused while all disks are put back.
A witness that joined after the images were taken is not in their topology. Nor is `backup --follow`. These still raise the alarm when they are heard.

**What failed on the way.** Seed 48 of `second-history` tripped a checker's assertion that generations rise. The longer roll is struck off in more steps, so the second history sooner has a higher version than the first, with an earlier generation.
A checker that had been told the first's topology, and streamed nothing under it, took both. It now ignores the second, as it might be a witness.

## A replica that has been out of touch

Call the sequencer's machines A, B and C. C is out of touch, A and B commit, A is put back with its memory, and B dies. A and C then went on without those commits, and if no router or store remembered them, nobody noticed.

A replica of the sequencer that has heard nobody for 2 s now [rejoins as after a reboot](a-replica-that-comes-back.md), so it waits for both its peers. B would expose A. If B is gone, an operator has to vouch for A.

- **It is spared that if one peer had fallen silent over a second before the other.** Then nothing could be committed without it. So a replica may pause or crash while another machine is dead, or under maintenance.
- **Hearing only a follower does not count,** since only a leader tells of the third. Such a replica waits once the silent peer is back, if it has heard no leader for 2 s either. The first version asked only whether a leader was known just then, and so stopped a second replica for nothing.
- **The silence outlasts the process.** The witness says whether both peers were there, and its age is the silence.
- **Journals have no such rule.** A cut shows what a journal has forgotten. Nor has `ledgerline up`, whose replicas share one machine.

| other options | why not |
|---|---|
| Wait after 2 s without a *leader* | It is the exact condition. But if B dies and a slow election takes that long, both survivors wait for B, and one failure needs an operator |
| Wait after every restart of a process | That was the bug of `a_process_may_crash_while_a_machine_is_under_maintenance.py` |
| A lighter state, which ends with any word from both | The word may have waited in a buffer, and says nothing of the third. Rejoining has solved both, and `force-rejoin` knows it |
| A shorter limit | Each stall of a busy host would open a time in which a death needs an operator |

**The price.** If C has been away for over 2 s and B dies before C is back, the cluster waits for B or for `force-rejoin --trust-disks`, although as a rule nobody was put back. Before, it went on when C returned.
The same goes for two replicas that are down together for that long, of which one returns. Both take two overlapping faults, and the cluster had already stopped. The clock decides only when to wait, so a wrong one costs no answer.

The rule turns a silent loss into a loud one, and does not always prevent it. When B came back after those three faults, the sequencer was whole again. But a journal on the same machines had gone on without B, so the alarm named it.
`a_machine_that_returns_with_a_lost_history_does_not_panic.py` needs the sequencer's own history to fork, and now has to stop the laggard's clock for that.

### What three replicas cannot tell apart

Let n replicas go on with f dead, while r have forgotten without knowing it. A commit can wait for no more than n − f, and neither can whoever takes over. The two sets may share as few as n − 2f, and one of those must remember. So n ≥ 2f + r + 1, which is four.

With three, take two runs in which no message reaches C for less than its limit.

1. B dies as the silence begins.
2. A and B commit, A is put back to the beginning of the silence, and B dies.

A and C are then bit for bit the same in both. The first run has one failure and a stall, and must go on. So the second goes on too. A clock can only bound the time in which that is possible.
It now takes a snapshot, a commit, a put-back and a death within 2 s by C's clock, and no other process that saw the commit. Or B must return, commit and die again within one silence of C.
If *all three* are put back with their memory, none has been out of touch, and no roll is called. [The promises](../docs/promises.md#what-they-assume) state this.

## Digests in the cuts

A cut names a journal's entries by position. A journal that is put back with its memory fills those positions again in the same term, and [a router that lacked the first entries streamed the second](bugs/a-lagging-router-hid-a-refilled-journal.md).

The sequencer already stored the digest of each journal's last covered batch. From version 10 on it sends routers the new ones with each cut, old cuts included. Every slice, pushed or fetched, has the digests of its batches and of the one before.

- A router drops all unmerged entries of a journal if they would pass for a cut's and have another digest. It fetches them again, from its peer first.
- It takes no slice that does not continue what it holds. Otherwise a true last batch from the peer would vouch for a false one before it.
- It shows the journal's leader the disputed digest, and the leader raises the alarm as before. The router cannot, since a leader that was put back *alone* also sends it other entries, and then nothing is lost.

That last case was found while designing this. It needs no forgetful majority: one machine is put back, and one router misses some messages. It gave two stores different rows too, and has a story now.

| other options | why not |
|---|---|
| Put the digests in `Cut` | Gateways are sent it too, and every stored cut would change its encoding |
| Chain the digests inside the batches | It would spare a fetch the reading of one more batch, for a new encoding of the log |
| Cover a position only once its digest is known | After a lost report, routers whose credit has run out at an earlier position would wait for ever |
| Have the sequencer take digests from the routers' reports | Those are of uncommitted entries, which may be the false ones |

**The price** is no message and no wait. A cut to a router grows by about 10 bytes for each journal that it advances, and a slice by about 5. A journal hashes every batch that it serves, and reads one more for each fetch.

**What is left.** The sequencer may lack the digest of a cut's last batches, if both followers' reports were lost, or its leader is new and the routers lag by over four batches. That cut's end is then merged on its position, as before.
The next slice or cut still exposes a journal that has filled it again.

Digests would hide a router that gets Raft's terms wrong, since it would fetch again and be right. So the simulator fails any seed without a second history in which a router has dropped entries for their digests.

## What testing showed

All 14 new mutants are caught: those of the simulator by seed 87, and the others by the routers' tests. One seed in five of `second-history` runs at version 9, so that the new rules do not hide the older mutants.
No seed of `storm`, `zones`, `upkeep` or `failover` needs an operator, and only `out-of-touch` has one. Three seeds failed on the way, for older reasons:

| seeds | cause, and what was done |
|---|---|
| 1036 and 1192 of `zones` | A hot range that had been widened while a zone was away never got a replica there. Placement now moves one |
| 66 of `upkeep` | The simulator's order to stop reached the next process, which then neither led nor ended. It is now dropped |

The costs above are counted in the simulator or follow from the code. None has been measured on real machines.
