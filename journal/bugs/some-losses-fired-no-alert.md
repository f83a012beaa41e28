# Some losses fired no alert

Found by the tester of the operator's tools, a model.

## How it showed

Two of three machines lost their disks. `status` said that commits had been forgotten, but only `QuorumLost` fired, whose advice does not begin with "Erase nothing yet". 0.4.0 does the same.

## Cause

`CommitsForgotten` read only the sequencer's own alarm. What the console works out from the replicas' reports, for a group or for a range of storage, was in no metric.

## Fix

`cluster_losses` counts the losses that `status` lists, whatever their kind, and the rule reads that too. Load `deploy/monitoring/alerts.yml` again.

## Cost

None.

## Test

`tests/bugs/operate/forgotten_commits_always_fire_their_alert.py`.
