# An override left replicas with two histories

## How it showed

After a `force-rejoin` that lost commits, the machine that had them came back. Its storage answered with the lost rows, and its sequencer panicked, since terms had been used twice.

## Cause

The override left no trace by which the silent replica could tell that the group had gone on without its commits.

## Fix

The command refuses if anything that answers is ahead of the logs. A forced replica takes a term that no history has used, and fences the silent voter with the index at which the log ended. A replica with entries beyond it stops its whole machine. See [one history](../one-history.md), and [eras](storage-answers-with-lost-commits.md) for storage elsewhere.

## Tests

`a_replica_with_commits_that_an_override_lost_never_takes_part`, `one_that_was_given_up_at_no_loss_comes_back`, and `tests/bugs/cluster/an_image_that_is_forced_gives_no_second_history.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a second override, and a successor that comes and goes. Each hid the lost commits: see [that bug](a-later-tenure-hides-an-override.md). Under `up`, a replica that was given up stopped the whole cluster, which is mended there too.

## Cost

A machine that was given up must be emptied even if its extra entries were never committed. One more byte for each tenure in a message. The override needs a majority with logs, without which it was of no use anyway.
