# A second history is noticed

A Raft group whose majority goes back in time uses its indexes, its terms and its epochs again. [No protocol can always prevent that](one-history.md), but the cluster
[did not even notice it](bugs/a-second-history-went-unnoticed.md). Now every cut has a name that no other history shares, every node shows the newest that it has seen, and
a sequencer that lacks one stops. A commit waits for nothing more, and sends no further message.

## Names for cuts

A `CutId` is an epoch, a *timeline* and a digest.

- A **timeline** is one leader's run of cuts: its term, its first epoch and a random number. The sequencer keeps the last 1,024 in its snapshot, so it can judge a store that has been away for months.
- The **digest** chains each cut to the one before. It is for a leader that is put back with its memory, and so goes on in its own timeline. The last 65,536 are kept, in memory.

| other options | why not |
|---|---|
| Compare epochs only | The second history passes the first in as many seconds as were lost. A store that starts later sees nothing |
| The Raft term of each cut | A cluster that is started twice from one image elects its first leader in the same term both times |
| Digests only | They go with the trimmed cuts, after a minute at most |
| An era for each leader, in the topology | Each election would change the topology, and versions are used again too |

## Who shows what

| who | what it has seen | where it shows that |
|---|---|---|
| router | Its newest cut | In each report, and when it asks where to start |
| storage | The cut of its last batch, which is on disk with its rows | In each subscription. A router passes on any that it does not know |
| checker, gateway | Likewise in memory, and the cuts by which a gateway acknowledges | The same |
| journal | The cut of its last notice, which goes to disk after new entries and with each trim | To the sequencer, once a second and to each new leader |
| sequencer's replica | The cut that its disk had, and its newest | To its peers, once a second |
| supervisor | The cut that brought in the topology on its disk | To the sequencer's leader, after each start, until that answers |

## The rules

1. **A router's report counts only if its cut is the leader's.** An entry is covered only by such reports.
2. **A new leader covers no entry until a router of each shard has reported.** There is no timeout. Before, it waited for the same reports but gave up after 150 ms, so a failover takes no longer.
3. **Nobody mixes two histories meanwhile.** A router streams nothing to a subscriber of another, a subscriber takes no batch, cut or snapshot of another, and a store answers no read that names another.
4. **A cold start begins a generation.** The journals may be from a later moment than the sequencer, with nothing to prove it. Their entries of many lost epochs would commit in one, in the wrong order and with the void ones among them.
5. **A journal's leader serves no tail whose covered position it lacks,** and appends nothing until one tail has matched. Otherwise its log could grow to the same index in the same term.
6. **A journal's new term must begin after all that is covered.** Its report says where the term begins, and a router checks the same of what it holds. That is for a router which has itself missed the lost cuts.
7. **A proved loss stops all commits.** If cuts are lost, snapshots, trimming and placement stop too, so nothing is read or erased. If only entries are lost, the cuts are still true, and reads go on so that the data can be saved.
8. **A supervisor deletes a node's data only once the leader confirms** the topology that dropped the node.

Rule 2 allows empty cuts. To forbid all cuts was the first idea, but a shard that has lost both routers gets new ones only by a cut. An empty cut uses an epoch again, which its timeline makes harmless.

## Why the alarm is never false

Only committed cuts leave the sequencer, and Raft's leader has every committed entry unless it has been deposed. So a leader that lacks a cut proposes an empty one. If that commits, a majority was still in its
term *after* the strange cut had been seen. Then no later leader can have made that cut, and the log has forgotten it. No clock takes part. A deposed leader merely stalls until it learns that it is one.

A journal's leader is sure at once about a position of its own term or an earlier one. For a later term it commits an empty entry first. The sequencer then proves that it is itself current, since
a machine that slept through an override has a leader, a router and cuts that agree with each other. The cuts that an override dropped raise no alarm at all: the operator has accepted that loss, and [eras](bugs/storage-answers-with-lost-commits.md) stop whoever has them.

One machine's old disk is never enough, since that replica catches up before it votes. So no single fault stops the cluster.

## Why the whole cluster stops

To stop only the node that disagrees would be quieter. Placement would then replace the one store with the lost commits, and the cluster would be healthy again with nobody told.

The alarm is in the memory of the sequencer's replicas, which repeat it to each other. In the log it would need a command to take it out, and would be written to disks that the operator may still want as they were.

## What is left

- **Nobody who saw the commits survives.** That takes three faults: one machine is out of touch, a second is put back with its memory, and the third dies. They now have to [fall within 2 s](every-witness-is-heard.md#a-replica-that-has-been-out-of-touch).
  Images of *all* machines look the same if none holds a later cut than the sequencer's: the cluster then serves that earlier moment, whole.
- **The only witness is away, and is not in the images' topology.** The others are [waited for](the-roll-call.md). Otherwise the cluster serves the earlier moment, and takes commits, until the witness is heard.
- **A running router that missed a journal's lost entries** could [stream those that took their place](bugs/a-lagging-router-hid-a-refilled-journal.md), until [cuts brought it digests](every-witness-is-heard.md#digests-in-the-cuts).
- **A sequencer's leader that goes on in its timeline** is told apart only while [it still has the digest](bugs/a-new-router-mixed-two-histories.md).
- A backup does not record its timeline. The runbook has a step for that.
- **A lost topology still spreads** while the sequencer has no leader. A machine that has saved one is named at its next start, even if its data is sound.

## Barely later journals, once more

Take three runs that leave the same disks: the sequencer's end at one cut, and a journal has one entry beyond it.

1. The power failed before the next cut. Nobody was told anything.
2. A lost cut committed the entry, and its client was told so.
3. A lost cut voided it, and its client got an error.

| at the start | wrong in |
|---|---|
| Drop the entry, as now | 2: a commit is lost |
| Commit it | 3: a failed transaction appears, perhaps beside the rival that its checker granted next |
| Stop for an operator | 1: every loss of power under load needs one, which breaks D9 |

So no rule for a start is right. An entry could name the newest cut that its gateway had seen, at no further sync. But the last commit is named by no later entry, and that is the test's case.
Telling the journals of cuts more often would likewise shorten the second, and not remove it.

**The fix [was built later](bugs/barely-later-journals-were-dropped-in-silence.md):** acknowledge no commit until a journal has synced the cut. That adds a round trip and a sync to every commit.
It helps only where all three of the sequencer's disks and every store have gone back, and the journals' have not.

## What testing showed

The simulator's scenario `second-history` puts back either the journals, or everything but one kind of witness. In all other scenarios an alarm fails the seed. It cannot resume a process
from its memory, so digests are tested by the routers' stories. These runs failed on the way, all of `simulator -s second-history 0`, with 100 to 1,500 seeds:

| seeds | what failed | cause, and what was done |
|---|---|---|
| 51, 97 | A checker's assertion that generations rise | Versions of the topology are used again too. A witness took the second history's next version, and would have crashed with its proof. A subscriber now ignores a topology that contradicts its own |
| 147, 216 | A router's assertion of the same | The first guess was a fresh router that had a lost topology from its peer. That is now mended at its next start, but both seeds failed again: it was the witness, as above |
| 34, 156, 248 | `unreplicated entry` | The scenario was wrong. It hid from the oracle a journal that had been put back and had lost nothing. It now puts back only those that lose entries |
| 5, 10, 34, 55, 66, 75, 78, 81, 90, 156, 181, 201, 248 | `commit in a second history` | That change left sound journals, which rightly took commits until the loss was noticed. The oracle still refuses any cut that covers one which has forgotten |
| 413 and eleven more | `unnoticed loss`, with the journals as witnesses | A notice of the second history replaced their newest cut before they had shown it. They now ignore a cut that contradicts theirs |
| 368, 808, 834 | The same, with a checker | It showed its cut only in subscriptions, and its next one waited for a snapshot, which it refused. A subscriber that refuses a snapshot now tells a router |
| 637 | `unreplicated entry` | The scenario again. That journal had lost only the empty entry of an election, and made the same one anew |

Four mutants survived the first version of the scenario, which watched only the clients. It now also watches the cuts, knows which values were lost, and loses few enough entries for a log to grow back.

`no_replica_reports_the_middle_of_a_large_entry` failed once, when its rig gained a first tail and so began 2 ms later. It depends on beginning at 300 ms, and does so again.

This change also sent seed 708888716 of `loads` down a path on which [a dead replica was never replaced](bugs/a-dead-replica-waited-for-a-lagging-heir.md).

All 18 mutants are caught within 90 seeds. No alarm was raised in 5,400 seeds of `storm`. Over 600 seeds of `failover` the mean gap was 134 ms before and 143 ms after, and the longest 450 and 437 ms.
A seed draws other faults in another build, which alone moves that difference by about 7 ms. In the 57 of 400 seeds that drew the same fault, the gap was 8 ms shorter on average.
From seed 600 on, the mean was 144 ms before (1,258 seeds) and 142 ms after (1,500), and the longest 447 and 464 ms.
