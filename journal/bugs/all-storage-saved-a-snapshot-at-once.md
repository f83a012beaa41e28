# All storage saved a snapshot at once

## How it showed

With 300 subscribers on a few cores, commits stopped for over a second, every ten seconds, while a client kept an old snapshot.

## Cause

A gateway tells all storage processes at one moment to hold a snapshot, and each began to save it at once. Saving flushes the store, and opens a fork of it.

## Fix

Each process has its own chances to begin, five to ten seconds apart at random, whether or not there is anything to save. It saves a snapshot that is 20 s old.
Gateways ask for a hold from an age of 10 s, and not 20, so a snapshot is still saved by the age of half a minute.

## Tests

`nodes_that_are_asked_together_save_at_times_of_their_own`, and `tests/bugs/cluster/saving_an_old_snapshot_stops_no_commits.py`.

## Attempts to break it

A second review checked by reading that a snapshot is still asked for by the age of 20 s, and that saving begins by 30 s if no older one waits. It did not measure it with 300 subscribers.

## Cost

A snapshot of 10 to 20 s now costs one message to each storage process.
