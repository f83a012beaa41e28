# A change of voters made reads wait for a paused leader

It was what [an earlier fix](a-lost-message-made-reads-wait-for-a-paused-leader.md) had left of a known shortfall of D13 (K35). A model first reproduced it for this fix, in the routers' stories.

## How it showed

The sequencer's leader was paused just after it had proposed a change of its members. A snapshot took 311 ms, until the election.

## Cause

Followers counted no syncs while a change was pending, so the cuts around it stayed in doubt. And a reader needs a majority that names the same voters, but a learner that had missed its promotion heard of it from nobody.

## Fix

A follower counts as its leader does: up to the change by the old voters, and what follows by the new. It tells its syncs to a learner that is being promoted too.
While the leader is silent, it repeats them if another follower may lack the last change. That one then copies the entry, as it does a cut. No message is new.

## Cost

None while the leader is heard.

## Tests

`snapshots_go_on_if_the_leader_is_paused_while_it_changes_the_voters` pauses the leader at five moments after each of a replacement's three changes, with its messages to each follower lost in turn.
`a_follower_waits_for_its_leaders_word_while_the_voters_are_changing` still shows that the old voters commit nothing beyond the change.
