# Replicas stayed crowded in a zone, or alone outside a lost one

Found by the tester of membership, a model.

## How it showed

- A zone whose only store was away for 30 s never got storage again.
- With a spare, `scale` left two replicas of the sequencer in one zone.
- With storage in two zones of three, the loss of one left ranges on a single replica for half an hour.

## Cause

A recruited store was not noted as a stand-in. Nothing exchanged a member for a spare because of its zone. And a zone's storage was waited for whenever there were three zones, with storage or without.

## Fix

Stores get stand-ins as the other roles do. A member of the sequencer changes places with a spare in a less crowded zone. A silent zone's store is waited for only if each of its ranges has two replicas elsewhere.

## Tests

In `tests/bugs/cluster/`: `a_zone_with_one_store_gets_it_back.py`, `scale_spreads_a_sequencer_with_a_spare_over_the_zones.py` and `a_range_with_two_replicas_in_a_lost_zone_is_repaired_soon.py`.

## A failed run

The first fix failed `a_zone_that_comes_back_gets_every_role_again_and_no_range_is_copied`. A zone that had just come back was still awaited, so when a second left, every range seemed to be on one replica and was copied. A replica that answers now counts.
