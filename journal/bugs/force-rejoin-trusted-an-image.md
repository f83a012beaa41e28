# `force-rejoin` trusted disks that nobody could judge

Found by the tester of membership, a model.

## How it showed

One machine lagged, all lost their power, a second was put back to an image, and the third stayed off. The command succeeded, and the third machine's commits were lost.

## Cause

It took the absence of a witness for proof, although no process was left that could have been one.

## Fix

The command refuses unless some router or replica of the sequencer has run through the outage. An operator who knows that no disk was put back says so with `--trust-disks`.

Two cases remain, in which nothing within reach can know: the operator is wrong, or the only processes that ran on were cut off while the commits were made.

## Tests

`disks_that_nobody_can_judge_need_the_operators_word`, and `tests/bugs/cluster/force_rejoin_of_an_image_loses_no_commit.py`.

Three older reproductions and the runbook's test lose commits on purpose, to see what follows. They now pass `--trust-disks`, and are otherwise unchanged.

## Other tries

A replica could remember how far its peers had synced, and so catch an image from before its own death. That misses an image from after it, which loses just as much.

## Cost

After a loss of all power with one machine gone for good, the command needs one more flag.
