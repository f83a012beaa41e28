# An old primary that had lost its slot was never sealed

Found by the tester of backups and upgrades, a model.

## How it showed

After a long outage of the store, the follower ended with "no longer has the changes", and left the cluster open.

## Cause

It failed before it came to a write, which alone met the seal.

## Fix

Whatever ends the copy, the follower first looks for the seal, and keeps trying until it can.

## Test

`backup/an_old_primary_that_was_long_cut_off_meets_the_seal.py`.

## A failed run, and a change to the mock

The first run with the fix could not tell. The mock's cut link failed only writes, so the follower read the seal during the outage, and the test's own updates got 25006.
The mock now cuts reads too, if the link is cut for every file. The reproduction is unchanged, and still shows its bug on 0.4.0. An outage of writes alone has its own test.
