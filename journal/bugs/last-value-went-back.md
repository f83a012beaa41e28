# A sequence's `last_value` went back

## How it showed

A job read `last_value`, waited for the open writers, and summed the rows up to that id. It missed 5 of 25 for good. No release had this bug.

## Cause

The sequence's [owner](../one-owner-for-a-sequence.md) showed the end of a running statement's batch, whose rest was then given back and handed out again.
And between a reservation's commit and its arrival at the owner, the stored high-water mark was shown.

## Fix

After a peek, the latest draw cannot be given back, and a supply whose mark may have been shown counts as handed out. A gateway that is about to show the stored mark reads it once more, in case a recall has moved it back.

## Tests

In `tests/bugs/outcomes`: `no_number_is_drawn_below_a_last_value_that_was_shown`. In `checker/src/sequences.rs`: `no_number_is_handed_out_below_what_a_peek_has_shown`.
The simulator's scenario `serials` counts each `last_value` as a number that has been shown.
