# One history, whatever comes back

[A replica that comes back](a-replica-that-comes-back.md) assumed that a replica has one life at a time. A machine that hangs, is replaced
under its name and then wakes breaks that: the old life and the new each make a majority with a different peer.

## Tenures

Each life claims a *tenure*, a number above any that its peers know for that replica. It rejoins only when every other voter has the claim on
disk, and has said afterwards how far its log goes. From then on they believe nothing from a lower one.

- **Nothing is missed.** Whatever the old life helped to commit is on some other voter, which took it before it granted the claim, and so reports it.
- **Nobody forgets.** A voter that loses its disk hears from all the others before it takes part, and so learns their tenures again.
- **Later voters know.** Every message brings the sender's tenures, or their sum once the receiver has the same. The majority that commits a new voter
  includes one that granted the claim. If it granted first, the tenure travels with the commit. If not, the claimant sees the change, and asks the new voter too.
- **Readers know.** A snapshot rests on two replies, which now name the voters' tenures. A reply does not count if another shows that its sender has been replaced.
- **An old disk knows itself**, if its replica has claimed since. It speaks for nobody until it has caught up, and cannot be forced.

The storms found one hole in the first version. A voter is being removed, and has not heard of it. Another has the entry but not its commit, and is then
replaced. Its successor needs no word from the leaver, so the leaver and the old life agree on the old voters, and on a stale snapshot. A reply therefore
names the voters of the last change in the log, committed or not. Each majority of the old voters has somebody with that entry.

| other options | why not |
|---|---|
| New node ids for an empty directory | A clone is not empty, and a change of members needs a quorum |
| Commit the claim in the log | When all restart there is no leader to commit it |
| Never let an earlier disk back | An old image must come back with no operator, and differs from a replaced machine only in that its successor is gone |

So an earlier disk listens until it has heard all its peers for two seconds. If one of them hears the successor meanwhile, which the stamps prove without a clock, it stops.
If not, it catches up and claims like any other, and it is the successor that would be stopped. Either way there is one history.

Which whole machine stays is decided by [its name](bugs/a-replaced-machine-stops-its-successor.md), and by the replicas only where the name leads each to itself.
A machine without a log [asks its neighbours](bugs/a-name-was-judged-from-one-side.md) where the name leads them.

## A process that restarts alone

A disk cannot tell that it is an old copy, but a machine that kept its power can. After each sync, and before anything that rests on it is sent, a replica
writes where its log ends to memory that its supervisor holds. This is its *witness*. A new process whose log reaches the witness, under the same tenure,
has forgotten nothing, and is a plain Raft replica after a crash. A swapped or corrupt disk falls short of the witness, and takes the long way.

After a whole machine has restarted there is no witness, and one peer's word cannot do: an entry on the dead peer and on a disk that has been rolled back leaves
both survivors exactly as they would be had it never been written. There the group still waits.

## A machine that is put back

A machine that is resumed from a snapshot with its memory has the same life, tenure and witness as before. Nothing in it shows what it has forgotten, so its peers
remember for it. Each replica counts a *pulse*, about once for each heartbeat. Every message names the sender's, and the highest that the sender knows of the receiver.

- **A message with a lower pulse than has been heard is dropped.** A replica that is told of a higher one than its own stops, loses its witness, and takes the long way.
- **A pulse rises only once a peer has repeated it.** So a machine that was put back cannot catch up with its former self while it is alone.
- **Everybody hears.** A leader's heartbeats pass on each follower's pulse to the other. Answers for a snapshot name all three, so a reader notices too.
- **Nobody forgets.** Pulses are in the witness, and ride along with the log's syncs. A replica that has lost its power learns them again from its peers, and repeats none until then.

This needs no clock, and a replica that was only paused or cut off waits for nobody. It works if the peer has heard from the machine, or of it, a few heartbeats after the snapshot or later.
For a reader, it must have heard so before it replied.

**Beyond that no protocol can go.** Call the machines A, B and C, and compare two runs from one moment on, in which no message reaches C for a while.

1. B dies at that moment.
2. A and B acknowledge a commit, as they must if C may be dead. Then A is put back to that moment, and B dies.

Afterwards A and C are bit for bit the same in both runs. In the first they must go on, since only one machine has failed. So they go on in the second, without the commit.
With one machine forgetting and another dead, a commit would have to be on three, and a group would need four replicas.

| what else might tell the runs apart | why it does not |
|---|---|
| Connections that have gone | In both runs B's are dead. Those with C carried nothing, or broke in a partition |
| A clock that has leapt, or lags C's | The same happens if A is only paused in the first run. To wait for B then would stop a group with two sound replicas, whenever a host stalls during maintenance. And a short run shows on no clock |
| C knows that it was away | To wait for B then would stop the group if C returns just after B has died, with nothing forgotten. Nor can C tell a short absence from a slow message |
| Routers, storage and gateways | Those that saw the commit may all be on A and B |
| Word from the hypervisor | Not all give any, and it may come after A has voted |

## An override that loses commits

`force-rejoin` does nothing to a disk that knows that it has forgotten. An image from the replica's present tenure does not know. The command then looks for
a witness: a process that has applied a later epoch than the sequencer's logs have, or a cut beyond a journal's. If the only one is the missing machine, the loss happens.

So a forced replica goes on in a term far above any used, notes where the log ended, and puts a tenure over each silent voter. That voter is fenced like one
that was replaced. If its log goes beyond that point it may have another history, and so may the storage beside it. Its whole machine stops, and nothing is overwritten.
The group [keeps all such points](bugs/a-later-tenure-hides-an-override.md).

The lost epochs are used again, so the sequencer then begins an [*era*](bugs/storage-answers-with-lost-commits.md), by which each store proves its own history.

## Foundings

`init` runs on each machine alone, so it cannot draw an id that all share. It now only marks the directory. The first of the sequencer's machines draws the id
when all three are marked and hold no cluster, and the others learn it as any empty machine does. The upper half of the id comes from the file, and is all that a
search compares. Greetings, logs, stores and each node's directory carry the whole.

One marked machine beside a running cluster therefore founds nothing, and joins. A cluster's first journals are *founding* until they have been seen to work, so
their machines may come late.

## What testing showed

8,000 fresh storms of one group with twins passed, and 4,000 without. The simulator replaces a machine that hangs and wakes it beside a laggard. It caught a replaced
replica that is believed at seed 22, one that vouches for a snapshot at seed 758, and a witness that is not compared at seed 1. It also puts a machine back with its memory, and gives
a node its disk from another founding. It has no `init`, no supervisor and no override, so directories and eras are tested by stories and on real processes.

## What is left

- A machine that is put back with its memory, to a time since which its surviving peer has not heard from it. That cannot be prevented, as shown above. But the peer now [waits if that was over 2 s](every-witness-is-heard.md#a-replica-that-has-been-out-of-touch), and [it is noticed](a-second-history.md) if anybody who saw the commits survives.
- Two machines without a log that both answer for one address on one network may both run on. They change no answer, but take each other's connections.
