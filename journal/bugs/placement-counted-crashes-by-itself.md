# Placement counted crashes by itself, and wrongly

Found by the tester of membership, a model.

## How it showed

A journal, sequencer, router or checker that died every few seconds was never replaced. A sound store was, after ten planned restarts.

## Cause

Placement counted each new process of a store, and none of any other role.

## Fix

It goes by the supervisor's count, which is in every report and leaves out planned stops. A store is asked for a report after it has restarted. A machine that keeps rebooting is judged by its silence alone.

## Tests

`a_replica_that_answers_is_replaced_if_its_disk_hangs_or_it_keeps_crashing`, now also for a router, and in `tests/bugs/cluster/`, `a_log_that_keeps_crashing_is_replaced.py` and `planned_restarts_do_not_count_as_crashes.py`.
