# A cold start without checkers called no roll

Found by a model that read the sequencer's code. It was shown on the leader alone, and not on real processes.

## How it showed

A leader that started cold from a topology with no checker waited for no witness, and began no generation (S1). Images from that moment would have begun a second history beside a machine that was away, until that machine was heard.
A partition that has had a checker keeps it in the topology, even a dead one. So it takes images from the first moments of a cluster, or from a change of all partitions while no checker runs.

## Cause

The test for a new cluster was whether any checker had been named. That says nothing of what came after the images.

## Fix

Only a cluster that has made no cut counts as new. One that loses power in its first second now waits for every machine, as any other does.

## Test

`a_cold_start_calls_the_roll_although_its_topology_names_no_checker`, in the sequencer, and a mutant.
