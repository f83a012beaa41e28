# A replica with lost commits forgot why it had stopped

Found by a reviewer of the tests, a model, who saw that [an earlier fix](an-uncommitted-entry-condemned-a-machine.md) had weakened one.

## How it showed

A paused leader woke after an override had lost its commits, and stopped. Its next process rejoined, and kept only a copy of those entries.

## Cause

It knew of the commits in memory alone. The commit index reaches the disk only with a later record.

## Fix

Such a replica takes no further part, writes its commit index, and stops once that is synced.

## Tests

`a_replica_with_commits_that_an_override_lost_never_takes_part` has the events and the assertions of 0.4.0 again. It fails without the fix.

The tests' world had let any replica apply a lost commit until it rejoined. That cannot go altogether: a process replays what its disk knows to be committed before it has heard from anybody.
It is now allowed only in a process's first turn, up to its disk's commit index, and with the same data. The world also asserts that such a process has not rejoined.
