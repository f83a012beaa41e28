# Two alerts about disks could not fire

## How it showed

Nothing reported the free disk of a machine without storage. Corruption that was found at a start was not counted.

## Cause

Only storage measured its disk, and only its running node counted.

## Fix

Journals and sequencers report `log_disk_free_bytes`, and the warning and the rules use it. A store that is erased as it opens is counted, and the rule catches a counter that starts at 1.

## Tests

`tests/bugs/operate/the_disk_of_a_journals_machine_is_watched.py`, `tests/bugs/operate/corruption_that_is_found_at_a_start_is_counted.py`.

## Attempts to break it

A second review gave `promtool` a journal's disk that fills, a counter of corruptions that goes from 0 to 1 across a restart, and one that first appears at 1. Each fired its alerts.

## Cost

One more thread in each journal and sequencer, which wakes once a second.
