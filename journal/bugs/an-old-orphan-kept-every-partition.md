# An old orphan kept every partition from going

Found by the tester who worked as a user, a model.

## How it showed

Once a valid key had an orphan, detaching any partition of its parent failed with 23503, and so did validating the key.

## Cause

Old orphans were spared only under a key that is not valid.

## Fix

They are spared under any key, and validating a valid key does nothing.

## Test

`foreign_keys/turned_off::an_old_orphan_keeps_no_other_partition_from_going`.
