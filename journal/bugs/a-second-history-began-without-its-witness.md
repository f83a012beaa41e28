# A second history took commits while its only witness was away

Found by the tester of membership, a model.

## How it showed

All machines but one were started from old images, while that one stayed off. The cluster sold a seat for the second time.

## Cause

A new leader waited only for routers, which keep nothing on disk.

## Fix

After a start of the whole cluster, nothing is read or committed until every store and journal replica has shown its newest cut. `status` names the missing machines, and the command that goes on without them. See [the roll call](../the-roll-call.md).

## Tests

`tests/bugs/cluster/no_commit_is_acknowledged_in_a_second_history_while_its_witness_is_away.py`, and `a_restarted_cluster_names_the_missing_store_and_can_go_on_without_it.py` beside it. The simulator's `second-history` no longer accepts a commit while a store with the proof is away.

## Cost

After a loss of all power, a missing machine that has only storage or journals needs an operator too. The topology has a new field, `awaited`, from cluster version 9 on.

## Failed runs

Nine of seeds 0 to 59 failed the stricter scenario. The first guess, that its cluster had version 8, was wrong. A leader called the roll only if it had seen each peer probe, and a peer can rejoin without one probe being believed.
The proof now runs the other way: a restarted replica calls the roll unless a peer vouches for it. So a lost message costs a needless wait, and never a commit.

Seven of seeds 0 to 119 then failed with `nothing commits`, as four of 150 did before that change. The scenario's case without proof assumed that journals hear of cuts only at intervals. They also do after each flush, so the alarm was right. That case now holds the flushes back too, and 250 seeds passed.

Seed 9 of `migrations` lost a machine for good 45 ms after all had restarted, and waited for it. Every node had called itself ready, although the roll call was not over. The sequencer now does so only afterwards.
