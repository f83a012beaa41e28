# Two stops that `status` did not explain

## How it showed

With two of three machines on images from before their last start, all stayed *rejoining*. With all of a range's storage older than the journals, it stayed *catching up*. Both stops are right, and neither ends by itself.

## Cause

Each process knew only that it was waiting for a peer. Nobody put their reports together.

## Fix

`status` does. A group is named if it has no leader, and most of its replicas have known for ten seconds that their disks are empty or old, and have heard too little to go on.
A range is named if every replica lacks its first keys, and none has damaged files that might hold them.

The first try looked only for gaps in a store's stream, and the second reproduction still failed. Its images had never been flushed, so the stores had no rows at all, and no gap.

## Test

`cluster/two_old_images_beside_a_whole_machine_recover_or_say_why_not.py` and `cluster/storage_that_is_older_than_the_journals_start_says_so.py`.
