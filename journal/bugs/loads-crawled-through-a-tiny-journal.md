# Loads crawled through a tiny journal

Found by the simulator, with seeds 238 and 243 of `loads` (K18). **The first is still open.**

## How it showed

Thirty seconds after the last fault, some clients had not finished. Commits went on, in bursts.

## Cause

We built b42cfd46 again, where both seeds fail, and read their messages. The guess had been stores that lag. But no write was throttled after the faults, and no store reported a lag of over 400 ms.

The journals' leaders were refusing appends, because their budgets were 3,320 and 2,416 bytes. A few commits fill that. Room comes back only once two stores have flushed them and the sequencer has said so.
In 243 that took 0.2 s each time. In 238 a flush takes half a second, and one that began too early was always under way, so it took a second.

## Fix

None. That wait is what bounds a journal's disk, and as shipped the budget is 2 GiB. Today 2 of 8 runs that are like 238 fail with the same message, and none of 8 like 243.
A smaller range of budgets or a longer limit would hide that, so both are as they were.

## Test

`tests/bugs/cluster/loads_finish_in_time_through_a_tiny_journal.py`, which is expected to fail. It keeps that seed's settings, and varies the faults.
