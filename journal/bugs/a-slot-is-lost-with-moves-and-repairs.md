# A slot is lost with moves and repairs

## How it showed

Storage was killed just after ranges had moved, and a slot's changes were gone for good, although no disk was lost. Disks that were
replaced one at a time, with the cluster healthy in between, lost every slot that was behind.

## Cause

A move or a repair copied rows, and not their row log. So each replacement took one copy of the log away, and nobody counted them.
An old replica also left its range with the end of the log still in memory, and did not replay it after a crash.

## Fix

A storage node owes the slots the whole past of the keys that it logs. What lies before their arrival is a *hole*, which it fills from any
node that has that part, and merges into its own entries. A damaged log is fetched again in the same way.

- It is not ready while it has a hole, so the cluster is not healthy.
- Placement counts a replica as safe only once its log is whole and durable, so the old one stays until then. If no node that answers has the
  log, the rows are repaired all the same, and the silent node stays in the cluster.
- A hole is given up if every storage node lacks it, or one has trimmed it for its bounds and no other has it. So a lost slot holds up nothing.
- A reader does not take the log for lost while a node is fetching it.

## Tests

`row_log` in the simulator, placement's `a_replica_stays_until_its_heir_has_the_row_log`, and a mutant. The seeds no longer excuse a lost log by lost disks. In tests/bugs/feed,
`a_slot_survives_a_crash_after_a_move` and `a_slot_outlasts_disks_that_are_replaced_in_turn`.

## Attempts to break it

A second engineer, who did not write the fix, emptied two storage disks and damaged the files of the third, in turn. Each time another replica was paused, and the repairing process was killed once more.
The slot kept every change. Trimming during a repair was only read.

## Cost

While a slot is behind, a move or a repair also reads a peer's log from there on, up to 16 GB for each batch of ranges, and ends later.
The log's bookkeeping on disk, its pages and a node's load have new fields. Nothing changes without a slot.
