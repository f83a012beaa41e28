# A replica that comes back

Raft is safe only if a replica remembers its votes and acknowledgements. We promise more: a replica
may return with an empty disk, a corrupt one, or an old copy. Plain Raft then loses data with a single
fault. An entry is committed on A and B. B returns without it, A is slow, and B and C elect a leader
that never had it.

[One history](one-history.md) has since added tenures to this rule, and spared a restarted process from it.

## Options

| option | why not |
|---|---|
| Give an empty disk a new identity, and add it as a learner | An old copy has the old identity, and cannot tell that it is old. |
| Let a restarted replica vote once a leader has caught it up | When all three restart there is no leader, and nobody may elect one. |
| Hear from a majority, itself included | The one peer that it hears may be the one that never had the entry. Planted as a bug, this failed 2 of 300 storms. |
| Hear from both peers, then vote *as if* it had the better log | Safe by our argument, and needs no copying. But it votes before it has caught up, which is not what we promise. Not built. |
| **Hear from both peers, copy the better log from whichever has it, then join** | Chosen. |

Copying from a peer that does not lead is what lets a whole group restart by itself. It is safe because
a more up-to-date log holds every committed entry of a less up-to-date one. The rule is in
`crates/base/consensus/src/group/recovery.rs`, and every start takes the same path, so the rare case is
tested by the common one.

The price: with one replica dead and another restarted, a group waits until the dead one returns or an
operator runs `ledgerline force-rejoin`. To keep that window short, a dead voter that is being replaced
is removed *before* its successor has caught up. Two voters need each other either way, and can restart.

## What the rule alone does not cover

**The leader's memory.** It remembers how much the follower had, and would go on counting that copy. So
each start draws a random *life*, and a leader that sees a new one forgets the old progress.

**Messages from the earlier life.** An acknowledgement may arrive after that, and lives have no order,
so the leader cannot tell which is the newer. Each side therefore changes its own stamp whenever it sees
the other's life change, and believes only messages that repeat its current stamp, which a dead life
cannot learn.

**Two empty disks.** They would agree that the third has the best log, although an entry may have been
on those two alone. They wait for an operator instead. Two *old* disks cannot be noticed.

## What testing found

`crates/base/consensus/tests/group` runs *storms*: ten simulated seconds of crashes, torn writes, partitions,
late duplicates, lost disks and changes of membership. The first 10,300 seeds found three bugs.

- A leader can inherit its own removal. The `raft` crate leads on, and panics (4 of 300 seeds).
- An empty replica asked only the replicas on its wanted list, which may all be empty too, while the
  real leader was talking to it (7 of the 8 that we read, of 13 stuck seeds in 10,000).
- A replica called itself caught up before its copy was synced, so a crash emptied it again after a
  second disk had been allowed to fail.

We then planted 22 bugs in these two crates. The table shows those in this rule.

| rule taken away | 300 storms | 1,000 seeds of the whole-cluster simulator | a story |
|---|---|---|---|
| all of it | caught | missed | caught |
| hear from both peers | caught | missed | caught |
| catch up first | caught | caught | caught |
| take the highest term | missed | missed | added for it |
| treat that term as voted in | missed | missed | added for it |
| check stamps | missed | missed | caught |
| forget the old progress | missed | missed | added for it |

We had expected random faults to catch nearly all. They do not, because the rules overlap: a replica
that has caught up holds again what the leader remembers, and the stamps drop the very votes that the
term guards against. Each of the last four needs a second precise coincidence to do harm, so each has a
story that sets it up by hand. The other 15 bugs were all caught by a storm or a story.

## A leaver that helps to commit

A later review added slow links and hung disks to the storms, and 1 seed in 24,000 lost a commit with one lost disk. A silent voter is being
removed. It wakes, and accepts its own removal and the next entry in one answer. The library commits both by the old voters, so the entry is
on the leader and the leaver only. The third replica learns that the removal is in force. If the leader now loses its disk, it asks that
replica alone, and rejoins without the entry.

So a leader's commit index now stops at a change of members, and the new voters commit what follows.

## Timeouts

A follower replaces a silent sequencer after 200 ms and a silent journal after 250 ms, and starts at once
if the connection breaks. Journals first waited 600 ms, on the theory that gateways go elsewhere in the
meantime. In a small cluster every journal's leader can be on the lost machine:

| journal's heartbeat, election | gap under 300 ms | 300 to 600 ms | over 600 ms |
|---|---|---|---|
| 100 ms, 600 ms | 90.8% | 3.5% | 5.7% |
| 75 ms, 250 ms | 93.7% | 6.3% | none |

That is the longest gap in commits over 600 simulated losses of a machine or a process
(`simulator 0 -s failover -n 600 --paths`). With the shorter times, 48 idle journals used 0.35 cores in
all, on a busy machine.

The simulator later learned to cut links one way, and 1.2% of gaps were over 600 ms again. A leader that
could send but not hear took one timeout to step down, and its followers took another to notice. It now
tells them as it steps down, and no gap of the 600 is over 600 ms (90.2% are under 300).
