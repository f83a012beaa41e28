# A second run saw what the first had done, or did it again

## How it showed

A statement that was silently run again took `lastval` from its discarded run, repeated its `setval`, or sent its notifications twice.

## Cause

Each kind of rerun put back a different part of the session, and none knew of effects that cannot be undone.

## Fix

`context/rerun.rs` is the one place that marks a session and puts it back, and it names every field. It also remembers `setval`, the numbers
drawn around that, changes of slots and signals to other sessions, so that a second run is given their results and does not repeat them. A second
run that sets a sequence to another value may only move it on, and otherwise fails with 40001. A statement that notifies or takes an advisory
lock makes no deltas.

## Tests

In `crates/sql/session/tests/sequences.rs`: `a_statement_that_is_run_again_does_not_set_its_sequence_again`, `a_second_run_sets_its_sequence_by_the_number_that_the_first_drew`, `a_second_run_may_move_a_sequence_on_but_not_back`, `a_second_run_has_the_currval_of_the_first`.
In `tests/bugs/outcomes`: `a_statement_that_is_run_again_does_not_set_its_sequence_back`, `a_statement_that_is_run_again_sees_the_same_currval`, `an_update_of_counters_has_its_side_effects_once`.
In `crates/sql/session/tests/outcomes.rs`: `an_update_that_gives_up_on_deltas_has_its_effects_once`.
For what was found later: `a_replay_does_not_set_a_sequence_back_behind_a_number_that_a_rival_has_drawn_since`, `a_second_run_does_not_draw_from_where_the_first_went_on_to_set_its_sequence_back`, `a_second_run_sets_the_incarnation_that_it_has_made_itself`.

## Attempts to break it

A second engineer, who did not write the fix, found three ways past it. Only their finder has tried the mends.

- If a rival altered the sequence between the runs, `setval` was done again, and a number came twice. Deeds are now kept by the sequence, unless the run made the incarnation itself.
- A replay that called `setval` more often than the first run set the sequence back, after the client had been told that the statement was done. It now fails with 40001.
- A run that drew over 16 numbers and then set the sequence back left the second run to draw from the new place. That fails with 40001 too.

Other arguments, two sequences at once, a rename and a hundred draws after the `setval` held.

## Cost

Every statement takes a mark, which is a few reference counts. An update of a counter that also calls `pg_notify` locks its row.
