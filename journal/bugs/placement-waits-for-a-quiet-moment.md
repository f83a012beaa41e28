# Placement waited for a quiet moment that never came

## How it showed

Nothing was repaired or scaled while a slot was being advanced. A drained journal stayed while ranges were being split. Placement stopped for good once half of the machines were off, even if they held nothing.

## Cause

The sequencer took a proposal only on top of the very last version, and only whole. Placement believed only a storage node that had applied that version. Placement distrusted a round by counting all machines.

## Fix

The sequencer moves a proposal past changes that touched only slots, and the topology says when its ranges last changed. It keeps a closed journal that is still needed, and takes the rest of the proposal. A round is also trusted if most of the machines that are to go on keeping data answer.

## Tests

`a_plan_passes_changes_of_slots_and_no_others`, `any_number_of_machines_that_hold_nothing_may_be_off`, and `tests/bugs/cluster/placement_works_while_a_slot_is_advanced.py`, `tests/bugs/cluster/a_journal_is_removed_while_ranges_are_split.py`, `tests/bugs/cluster/placement_goes_on_when_machines_that_hold_nothing_are_off.py`.

## Attempts to break it

A second engineer, who did not write the fix, read how proposals pass changes of slots, and looked for a plan that a new slot makes unsafe. A new slot begins after any word that the plan rests on, so none was found. Nothing was run.

## Cost

The sequencer's leader copies and compares the topology once more for each change of it. One more field in the topology.
