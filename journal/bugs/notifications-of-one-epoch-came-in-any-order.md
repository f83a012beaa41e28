# Notifications of one epoch came in any order

Found by the tester of the record, a model.

## How it showed

Two transactions changed one row by deltas, and notified. The last payload that a listener heard was often not that of the last commit.

## Cause

An epoch's notifications were sorted by their transactions' ids. [The design](../notifications.md) held that nobody could tell, but deltas of one row share an epoch, and their order shows in a stamp.

## Fix

Each transaction that notifies puts a note under one key of its database. The changes of one key are in commit order, and the listener sorts by those.
A shared touch would have done that too, but the checker would then have had to judge one hot key.
Before `ledgerline upgrade` it is a mark, which no log keeps. What a gateway of 0.4.0 commits has neither, and is heard first in its epoch.

## Cost

About 25 bytes in the entry of a transaction that notifies.

## Test

`feed/notifications_come_in_the_order_of_their_commits.py`. `commits_that_share_an_epoch_are_heard_and_published_in_the_order_in_which_they_were_applied` forces the race.
