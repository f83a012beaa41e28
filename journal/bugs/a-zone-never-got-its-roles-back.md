# A zone never got its roles back

## How it showed

After an outage of 45 s, two of the sequencer's replicas shared a zone for good. A plan for three zones had one gateway. Neither was warned of.

## Cause

Only ranges were spread again, and only `plan` looked for quorums in one zone.

## Fix

[Stand-ins](../losing-a-zone.md), and one search for single points that `plan`, `status` and an alert share.

## Test

`cluster/groups_are_spread_again_when_a_lost_zone_is_back.py`, `operate/a_plan_for_three_zones_outlasts_one_or_warns.py`, placement's stories of zones, and the simulator's `zones` and `lost-zone`.
