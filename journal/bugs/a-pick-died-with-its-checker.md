# `SKIP LOCKED` and `pg_current_xact_id()` waited 2 s for a restarted checker

Found by the tester of K2's fix, a model, after a kill and during a rolling upgrade. 0.4.0 has it too.

## How it showed

When a checker was restarted, such statements stood still for 2 s, and then got 40001, "timed out waiting for a checker".

## Cause

Both take their locks by a *pick*, which is never repeated, since it could then take twice as many rows. A gateway gives up on the questions to a checker that has lost its partitions.
But a checker that is back quickly gets the same partitions again, and its new process has never heard the question.

## Fix

A pick that waits looks every 100 ms whether its checker's process has been replaced. If so it waits 100 ms more, since the new process may have been the one to get it, and is then made anew.

## Cost and what is left

If the new process did get the pick and takes longer than that to answer, the transaction may hold more rows than it returns, until it ends.
A pick that is lost on its way to a checker that lives on still waits 2 s. Both are from reading the code, and neither was seen.

## Tests

`a_pick_that_dies_with_its_checker_is_put_to_the_next_process` forces the race. On real processes: `tests/bugs/cluster/a_killed_checker_holds_up_skip_locked_for_less_than_a_second.py`, whose longest gap is now 0.22 s,
and `tests/bugs/backup/no_request_for_a_transaction_id_fails_during_a_rolling_upgrade.py`.
