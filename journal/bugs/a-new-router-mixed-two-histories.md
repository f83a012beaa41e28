# A new router streamed a second history to a store of the first

Found by the author of [the alarm](../a-second-history.md), a model, by reading (K3). It was first reproduced for this fix, in the routers' stories, and not on real processes.

## How it showed

All but one store were put back with their memory, and the routers then restarted. The store came back, and was streamed the second history on top of the first. No alarm came.

## Cause

The sequencer's leader went on in its timeline, so only digests told the histories apart. A router has none from before its start, and took any older cut of a known timeline for its own.

## Fix

It passes such a cut on to the sequencer's leader, and sends that subscriber no batch until the leader has said that it knows the cut. Before cluster version 9 it only passes the cut on.

We did not send the digests with a router's start. They are up to half a megabyte, and a router asks for its start many times.

## What is left

The leader has the last 65,536 digests, or after a restart those of its log. An older cut is still judged by its timeline.

## Cost

A subscriber that is behind a new router waits for one more round trip, or for an election if there is no leader.

## Test

`a_new_router_tells_two_histories_of_one_timeline_apart`.
