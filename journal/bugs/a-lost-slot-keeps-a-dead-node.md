# A lost slot kept a dead storage node in the cluster

## How it showed

Once a slot had outrun the row log, a dead machine's storage was never removed, and `scale` waited for ever. The simulator's seeds 1543589702 and 770005974 failed for it.

## Cause

Placement keeps a dead storage node until every slot has passed the end of its row log. A slot that is beyond the log's bounds never moves again.

## Fix

Storage tells placement how far it has trimmed past a slot, and remembers that across restarts. Placement does not wait for a slot that is behind that epoch. The log's readers already gave up on a silent node by the same rule.

## Tests

`a_slot_that_has_outrun_the_row_log_keeps_no_dead_node` in `crates/operate/placement/tests/stories`, and `tests/bugs/cluster/a_lost_slot_does_not_keep_a_dead_machine_in_the_cluster.py`.

## Attempts to break it

A second review followed the rule by reading. The furthest trim of any node counts, so a slot that only one node has trimmed past is no longer waited for. That is the rule by which its readers give up. Nothing was found.

## Cost

One more field in `Load`, and in the stored coverage of the row log.
