# A repair waited for a store that was off for maintenance

Found by the simulator's new scenario `upkeep`, with seed 38.

## How it showed

A store died just after a machine that held no replica had been switched off for maintenance. Its ranges stayed on two replicas.

## Cause

A copy to a joiner is given up only when the joiner is dead, and one under maintenance never is.

## Fix

Such a copy is also given up if its joiner is away and a replica of the range is dead.

## Tests

`a_repair_does_not_wait_for_a_joiner_that_is_off_for_maintenance`. Seeds 30 to 329 of `upkeep` then passed.
