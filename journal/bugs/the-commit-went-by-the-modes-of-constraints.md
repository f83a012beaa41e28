# The commit went by the modes of constraints

## How it showed

Found by the tester of constraints, a model. A deferred trigger that ran `SET CONSTRAINTS ALL DEFERRED` made the commit skip every check. One that did not could not add a child before its parent.

## Cause

The commit said "all immediate" as a user would. So a trigger could say otherwise, and its own statements were held to that mode.

## Fix

The commit leaves the modes alone, and tells the checks that everything is due. It fires triggers in rounds until none is left.

## Tests

- [`a_commit_checks_all_constraints_although_a_trigger_defers_them`](../../tests/stories/constraints/deferred_constraints.story)
- [`constraints_stay_deferred_while_a_deferred_trigger_runs`](../../tests/stories/constraints/deferred_constraints.story)
- The session's script `tests/stories/constraints/pending_checks.story`
