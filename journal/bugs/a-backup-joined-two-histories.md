# A backup joined two histories (K7)

Found by the tester of known bugs and leads, a model.

## How it showed

A stopped cluster was put back to a cold copy. Its follower went on once the second history had passed the backup's last epoch. The restore mixed both, and broke a unique key.

## Cause

Nothing in a backup said which history its epochs were of.

## Fix

The topology lists the starts of the whole cluster that a slot has yet to pass, by their timelines, whose nonces are random. A follower writes a small file for each start before it stores any epoch after it. A start among the stored epochs that has no file is of another history: the follower and `demote` refuse, and the backup stays whole.

I first thought of noting the timeline in the slot's state. That misses an image that was taken while the cluster ran.

It needs `upgrade`. It lists only the last 64 unread starts (I had kept the first, which a forgotten slot used up), and misses a sequencer that is put back with its memory.

Cost: one snapshot for each segment.

## Test

`tests/bugs/backup/a_continuous_backup_does_not_join_two_histories.py`, and `a_backup_of_another_history_is_refused` with a mutant.

## What a tester of the fix found

A start with no checker assigned was not listed, and nor was a copy from before the upgrade. Every cold start is listed now, the upgrade counts as one, and a follower that begins also refuses a file whose start the cluster lacks: `backup/a_backup_notices_a_copy_*.py`.
