# `force-rejoin` of an empty replica lost commits

## How it showed

With one disk replaced and one machine switched off, `force-rejoin` with the list that `status` printed lost the commits of the machine that was off. Its storage later answered from another history.

## Cause

Neither the command nor the replica asked whether the disk had a log.

## Fix

A replica knows that it has forgotten if its log is empty, or if its peers know a later tenure. The override does nothing there, `status` lists it apart, and the command refuses before it changes anything.

## Tests

`an_operator_cannot_force_a_replica_that_knows_that_it_has_forgotten`, and `tests/bugs/cluster/force_rejoin_refuses_a_replica_that_is_empty.py`, `tests/bugs/cluster/a_replica_with_another_history_answers_no_read.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried restarting the empty machine once more, and then naming each replica singly. The empty ones were refused. The sound but stale ones were forced, and all 50 commits were there when the third machine came back.

## Cost

A group that has lost two disks can no longer be forced on from the third. The runbook has always said to restore a backup there.
