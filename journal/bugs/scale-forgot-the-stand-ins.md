# `scale` forgot whose places the stand-ins held

Found by the tester of membership, a model.

## How it showed

A `scale` that was begun during a zone's outage, and then interrupted, left two replicas of the sequencer and of a journal in one zone after that zone's return.

## Cause

Its first step cleared the stand-ins, and counted on running until the zone was back.

## Fix

A silent machine that the file still wants keeps its claims. Each step is worked out as if they had been honoured already.

## Tests

`a_change_that_is_abandoned_during_an_outage_leaves_the_zone_its_places`, which runs the real placement.

## Other tries

By reading: to take no step during an outage is simpler, but that is just when an operator may need more machines.
