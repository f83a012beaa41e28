# A store that dropped its backlog never finished a repair

Found by the fixer of the cluster, a model, among 1,100 fresh storms: `simulator -s storm 2042126506` at ff86f85e. 0.4.0 has the same line of code. It was not tried on real processes.

## How it showed

The seed failed with "these never get rid of their damage: [n15]". The store was current, but kept its damaged file, and so was not ready. No loss or wrong answer was reported.

## Cause

Before it deletes a damaged file, a store asks a router for the present epoch: at first, and again once a peer has flushed. The subscriber gives each answer only once.
While the store looks ahead of an epoch that has to wait, the answer joins the backlog. And a store that dropped its backlog kept only the topologies in it. The repair then waited for ever.

In the seed, n15 asked at 1,446 ms and was answered at 1,451 ms. At 1,466 ms it heard that the journals had been trimmed past it, and started over. The repair never sent another probe.

## Fix

Snapshots stay in the backlog too. `Pending::outlives_subscription` names every kind of entry, so a new kind does not compile until it has been placed. Nothing else drops entries from the backlog.

## A wrong guess

The store's last probes, at 25.5 s, read a peer's row log, so the repair seemed to have stopped there. But those asked for all tables. They were the log copier's, which had simply finished.

## Cost

None.

## Tests

`a_repair_goes_on_after_the_store_has_dropped_its_backlog`, among storage's stories, stalls the stream at each of a repair's first 80 turns, and then has the store skip. Without the fix it fails at the stall after 19 turns.
A mutant puts the mistake back. The seed passes.
