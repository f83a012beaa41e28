# A load beside a slot kept a drained node

## How it showed

In a database that had a replication slot, a bulk load whose gateway had died kept `scale` from removing a storage node, until the load was reclaimed. So did a consumer that was behind.

## Cause

A slot keeps the log from a load's first row. A drained node stayed until every slot had passed the end of its log. That rule is from before [moves copied the log](a-slot-is-lost-with-moves-and-repairs.md).

## Fix

Placement also lets the node go once every replica of every range says, in one round, that it has all that the slots need and would have it after a crash. So the log then has as many copies as the rows.
The old rule holds while any replica is silent or lacks a part, and for a node that [seems dead](../the-row-log.md#a-slot-outlives-any-pause).

A load that is alive still keeps a drained node, with or without a slot, as any open transaction does: only that node has its snapshot.

## Tests

`tests/bugs/feed/a_slot_keeps_no_drained_node_whose_log_is_copied.py`, and placement's `a_slot_keeps_a_drained_node_only_until_every_replica_has_the_row_log`.

## Attempts to break it

A second review scaled from six storage nodes to three, back, and down again, beside a writer and a slot that was never read. It killed or paused storage processes during each step, and killed all of them after it.
In four runs the slot then had every change, with one of the three nodes paused.

## Cost

None. A storage node's report of the history that it holds no longer counts its log.
