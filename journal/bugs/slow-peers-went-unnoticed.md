# A slow gateway, a vanished client and a slow disk went unnoticed

## How it showed

A hot row lost nine tenths of its rate, another stayed locked for a quarter of an hour, and one machine's death stopped commits for seconds.

## Cause

None of the three was ever silent in a way that a timeout looked for.

## Fix

[Each is now measured](../slow-is-worse-than-dead.md), gone around, and named in `status`, except that a vanished client is only closed.

## Test

`locks/a_slow_gateway_holds_up_a_hot_row_for_under_a_second.py`, `locks/a_client_that_vanishes_while_it_waits_for_a_row_loses_it_within_a_minute.py` and `cluster/a_sequencers_slow_disk_is_named_or_replaced.py`.
