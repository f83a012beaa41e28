# A sick replica that still answered was never replaced

## How it showed

A follower whose disk hung counted as healthy. A storage process that died every few seconds kept its ranges.

## Cause

Placement counted only silence.

## Fix

A replica whose sync has taken ten seconds is not ready, and placement counts it as silent. A storage process counts as dead after eight restarts with no 30 calm seconds between them.

## Tests

`a_follower_whose_disk_hangs_is_not_ready`, `a_replica_that_answers_is_replaced_if_its_disk_hangs_or_it_keeps_crashing`, and `tests/bugs/cluster/a_replica_whose_disk_hangs_is_not_called_healthy.py`, `tests/bugs/cluster/storage_that_keeps_crashing_is_replaced.py`.

## Attempts to break it

A second review hung the disks of the sequencer's and the journal's leaders at once, under writes. Both were replaced within 55 s, the longest gap was 0.12 s, and all 12,387 commits were there.
It then crashed every storage process nine times, so that all counted as dead at once. None was removed, and no row was lost.

## Cost

One more field in `Load`.
