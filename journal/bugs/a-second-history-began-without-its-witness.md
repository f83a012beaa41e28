# A second history took commits while its only witness was away

Found by the tester of membership, a model.

## How it showed

All machines but one were started from old images, while that one stayed off. The cluster sold a seat for the second time.

## Cause

A new leader waited only for routers, which keep nothing on disk.

## Fix

After a start of the whole cluster, nothing is read or committed until every store and journal replica has shown its newest cut. `status` names the missing machines, and the command that goes on without them. See [the roll call](../the-roll-call.md).

## Tests

`tests/bugs/cluster/no_commit_is_acknowledged_in_a_second_history_while_its_witness_is_away.py`. The simulator's `second-history` no longer accepts a commit while a store with the proof is away.

## Cost

After a loss of all power, a missing machine that has only storage or journals needs an operator too. The topology has a new field, `awaited`, from cluster version 9 on.

## A failed run

Nine of seeds 0 to 59 fail the stricter scenario. The first guess, that its cluster had version 8, was wrong.
By reading, a peer's first probe is answered without being believed, so `has_probed` may never be set, and no roll is called. That is not yet mended.
