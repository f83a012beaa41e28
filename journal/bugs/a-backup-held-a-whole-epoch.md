# A backup held a whole epoch

## How it showed

`backup --follow` took 405 MB for one commit of 1.5 million short rows. An epoch may have several such commits, so nothing bounded that.

## Cause

A segment was one file, which was put together in memory, and an epoch is never divided between two segments.

## Fix

Whenever 16 MB of one epoch have come, the reading stops, and they are stored as a piece. The segment names its pieces, so they count only once it is there, and a lost one is noticed.

## Tests

`a_continuous_backup_passes_an_epoch_larger_than_its_memory` in tests/bugs/feed, and `the_pieces_of_a_segment_come_before_its_own_changes_and_none_may_be_missing` in the crate `backup`.

## Attempts to break it

A second review made four commits of 60 MB. As soon as the first piece of one was stored, it killed the backup, or two storage nodes, or all three.
The table that was restored to a time after each fault had the right rows, and so had a restore of everything.

## Cost

An archive has a new folder, and a segment that has pieces has a longer head. Earlier backups read as before. A run that is killed may leave pieces that no segment names.
