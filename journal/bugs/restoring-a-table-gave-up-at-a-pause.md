# Restoring a table gave up at a pause

## How it showed

`restore --table` ended with "timed out waiting for a snapshot" while two machines were frozen. The same command then succeeded.

## Cause

It is one transaction, and was tried once. Every other step of a backup or a restore is repeated for two minutes.

## Fix

It starts over after 40001, which says that nothing was committed, until two minutes have passed since the first failure. A commit whose outcome is unknown is still reported as that.

## Tests

`a_table_is_restored_through_a_pause_of_the_cluster` in tests/bugs/feed.

## Attempts to break it

A second review killed the checker and both journals 0.7 s into the restore of a table of 60 MB, which ended with the right rows. A name that is taken is still refused, and not tried again.

## Cost

With a cluster that is down, the command fails two minutes later.
