# A lost message made reads wait for a paused leader

It was a known shortfall of D13 without a test (K35). A model first reproduced it for this fix, in the routers' stories.

## How it showed

The sequencer's leader sent its last cut to one follower only, and was paused. A snapshot took 224 ms, until the election.

## Cause

A reader must wait for a cut that one of its two witnesses has, since the leader may have committed it. Only the leader repeated entries, and nobody repeated a follower's word that it had synced.

## Fix

When the leader has been silent for a heartbeat, followers with such an entry repeat that word, and one that lacks the entry asks the other for it.
A log that ends in the present term is a prefix of the leader's, so this is as safe as a late message from the leader. The messages are those of a recovery, which 0.4.0 answers too.

## What is left

While a change of voters is uncommitted, followers do not count for themselves. Reads then still wait for the election. [That has since been mended](a-change-of-voters-made-reads-wait-for-a-paused-leader.md).

## Test

`snapshots_go_on_whichever_messages_about_a_paused_leaders_last_cut_were_lost` tries 16 moments with three kinds of loss, and allows 60 ms.
