# A start of the whole cluster recovers the entries that no cut covers

Since 0.4.1, a commit [waited for a journal to sync the name of its cut](bugs/barely-later-journals-were-dropped-in-silence.md). That was a fifth round trip and a second sync, about 7 ms on real machines.
It guarded against one thing: the sequencer's disks go back to images, the journals' do not, and the commit's entry is dropped as if it had never been ordered.

From cluster version 10 on, such an entry is committed again instead. Each entry names the newest cut that it depends on, and that is enough to tell whether this is safe.

| what the wait cost by itself | with it | without |
|---|---|---|
| The simulator's sale at round trips of 20 ms (`contention --local-journals 1 --rate 6000`), a median checkout | 181 ms | 161 ms |
| The target's layout at 3 ms, with [half the tick](half-the-tick.md): commit p50 / p99 | 45.3 / 85.8 ms | 39.9 / 80.8 ms |
| … messages between replicas for each commit | 12.9 | 11.4 |

Those are single simulated runs. On real processes, `count-round-trips` now gives an ordinary role's checkout 4.4 and a lone update 3.4. The lone update took 4.3 in 0.4.1.

## The rule

An entry's **basis** is the newest cut that its gateway, or any checker that granted it, had gone by. It is an era and an epoch, and travels in the append itself. Each batch stores the newest so far.

A start is **cold** if no replica of the sequencer can vouch for its log, just as for [the roll call](the-roll-call.md). Let L be the last cut in that log.

1. The leader makes no cut. It calls the roll, and asks each open journal what it has beyond L.
2. If a witness or an uncovered entry names a cut that the log lacks, it raises the alarm.
3. Otherwise it makes one cut, whose epoch is that of L plus one and whose generation is that of L. This covers all that the journals have. The usual verdict rule applies.
4. The next cut begins a generation, so that nothing else of the old one can commit.

## Why it is safe

If the sequencer has forgotten nothing, step 3 is an ordinary cut, and any cut is safe. So suppose that there was a lost history after L, and let R be the entries that step 3 commits.

**R has every commit of the lost history.** A lost cut covered only entries that their journals had committed. Each journal answers from beyond all those. Such an entry was in time for an epoch after L, so it is in time for the very next.
It is of L's generation, since a grant in a later one names the cut that began it.

**No two entries of R conflict.** Take X and Y that do. Some checker granted both, say X first. X was appended with that grant, so its intent was not revised or given back unsent. It can have gone in only four ways before Y was granted:

| how X's intent went | what Y's grant then names |
|---|---|
| The checker's stream had X's commit | That cut or a later one. X is uncovered, so it is after L |
| The stream passed X's deadline | At least that deadline. X is in R, so it is after L |
| The stream passed the end of X's generation | That cut, which is after L |
| X's gateway found it void, and said so | The cut by which it did, which is after L for the same reasons |

In each case Y names a cut after L, and the alarm is raised. So all of R held their intents together, and the sequencer could as well have put them in one epoch the first time.
Deltas are no exception, since escrow holds for any subset in any order. For the same reason any *part* of R may commit alone, as when an operator gives up on a journal.

**No transaction is in R twice.** Its second attempt follows the verdict on the first, and so names the cut of that verdict.

**No entry of R has read a lost commit.** Its basis is no older than its snapshot, or than the commit that reserved the serial ids which it drew.

**No client of R was told of a failure.** Before it reports an error after a void, a gateway has a journal sync the cut that made it so. That journal raises the alarm.

**The alarm is never false.** Only committed cuts are named. The leader proves that it has not been deposed [as before](a-second-history.md#why-the-alarm-is-never-false), but by an empty entry of its log in place of a cut.
So the log stays at L, and another start finds the same proof.

## The conditions, and the planted bug for each

The simulator's scenario `recovery` takes images while commits are under way. In the lost future gateways and checkers lag, entries go void, and the network loses whatever would tell a journal of a later cut.
Then all but the journals go back. Half of its seeds recover a commit, and one in seven ends in the alarm or a refusal.

| condition | where | without it | first seed |
|---|---|---|--:|
| An entry names its gateway's cut | `Attempts::append_granted` | An entry hides that it has read a later commit | 1 of `storm` |
| It names its checkers' cuts | The same | A lost update | 30 |
| A grant names its checker's own cut | `Checker::basis` | A lost update, once a void intent has expired | 505 |
| A void's `Abandon` names its cut, and later grants inherit it | `ToChecker::AbandonVoid` | A lost update, at a checker that lags | 30 |
| An error after a void waits until a journal has its cut | `Transaction::makes_void_final` | A transaction that was reported failed appears | 213 |
| The cut waits for every open journal | `Leader::recover` | A commit is dropped in silence | 3 |
| No cut comes before it, and it has the very next epoch | The same, and `Leader::cut` | A commit is dropped in silence | 3 |
| The next cut begins a generation, whoever makes it | `Topology::has_just_recovered` | A late entry of the lost history could commit | 33 |
| A later basis raises the alarm | `journal::uncovered` | A lost update | 303 |

The seeds are those of the build in which each bug was last planted. The bug in the new generation survived 1,500 seeds at first, because the scenario watched only cuts that carry digests.

The journal's stories force three more: a leader answers only after it has committed an entry since the question, only if its log has what L covers, and a large entry's pieces name a basis too.
The oracle checks in every scenario that no entry names less than its snapshot, or more than has been cut.

## What was decided on the way

| question | decision | the other way |
|---|---|---|
| What waits after a void? | Only an error, for up to 750 ms. Every error leaves a commit by one function | The void itself, as first built. But 0.2% of attempts go void when journals pause, each near the limit of the p99, and a cancel went unheeded for seconds |
| What does a basis consist of? | An era and an epoch. The append also has the newest cut that the gateway can name in full | A whole `CutId`. A snapshot has no digest, so a lone client would wait for its stream |
| How does it travel? | In the append | In a `KeepCut` ahead of it, as before. That one may be lost while the entry is not |
| Who speaks for a journal? | Its leader, once an empty entry that follows the question has committed | Every replica. `ledgerline up` would then wait for a damaged one, and a change of members would need an argument of its own |
| Where is the roll? | In the leader's memory, and in its metrics for `status` | In the topology, as in version 9. That takes cuts, and they use up the entries' deadlines |
| May the entries be covered before the roll is over? | No | It would keep the roll in the topology. But a gateway that has survived could acknowledge one of them in a second history |

## A second reading

A model that had written none of this read the rule and the code, without running them. It tried the order in real time within R, conflicts of reads and writes, previews, escrow, unchecked bulk entries across threads,
`pg_xact_status`, voids by generation, closed and new journals, seals, passes, slots and attached files. The rule held for each.

**It found that an override gave safety back.** Suppose that the power fails, one of the sequencer's machines stays off, and the other two lack the last cut. While commits waited, a journal had that cut, so `force-rejoin` refused.
Without the wait it would have voided the last acknowledged commits in silence. The design had said that an override voids everything.

Now an override recovers too, by the same rule, and gives no snapshot until then. It calls no roll, since the operator has vouched. A journal counts its entries' bases among the cuts that it has seen, so `force-rejoin` refuses wherever a recovery would.
If a journal shows a later cut only afterwards, all uncovered entries are void as before, and the log says so. A quarter of the scenario's seeds force the sequencer, and each of the three parts has a planted bug.

## Rolling upgrades

Below version 10 nothing changes, and every commit waits. `ledgerline upgrade` now begins a generation, so each entry and grant of a generation that can be recovered names its basis.

A sequencer whose images are from before a change of topology may be at version 9, or may not know the entry's journal. So a commit still waits unless its append named a cut at least as new as its gateway's topology.
The journal shows that cut to any sequencer.

## The price

- **A commit that fails after a void ends in 40003 if no journal can keep the cut,** where it ended in 40001 or 57014. That takes a gateway which hears the cuts, and reaches no journal for 750 ms.
  Nothing else can stand in for a journal, since the case is that all else goes back.
- **A cold start or an override waits until each open journal has a leader,** under `ledgerline up` too. Before, it went on with the other journals. `status` names the journal. `force-rejoin` helps its replicas, or gives it up if most of them are gone.
- **An append is about 20 bytes longer,** a grant 5 and a batch 7.

## What is left

- **A journal that goes back with the others takes its commits with it,** as it always did. The others raise the alarm only if they have heard of a later cut. A gateway names a commit's cut in its next append, or by itself after 5 ms.
  Within that time, the images are as good as those of one earlier moment. The same goes for a void, if the journal that kept its cut goes back and the one with its entry does not.
- **Images of one moment commit what was durable and under way,** even if the lost future made it void. So does any database that is started from the image of a crash.
- **A sequencer whose replicas are all put back with their memory** does not start cold, and [never could notice in time](../docs/promises.md#machines-that-go-back-in-time).
