# A second lost connection failed a long read

## Who found it

A reviewer of [an earlier fix](every-replica-sent-each-long-row.md), a model.

## How it showed

A row of 12.8 MB was arriving over a slow link. Its connections were reset after 1.2 s and 2.2 s, and the read got 40001, although it had waited for only a second.

## Cause

The second loss took back all the time that arriving bytes had excused, so that a read whose answer is always broken off ends.

## Fix

It does so only within the read's first 2 s, when the error can still come in time. Later, the fourth loss does.

## Tries and cost

This is a compromise between two promises, and not a cure. A gateway cannot know whether a loss is the last. The cure would be to ask for the rest of an answer, which needs a new message, and was not built.

Two losses within the first 2 s still give 40001. A read that is broken off every 3 s now gets its error after 12 s, and not after 6 s. It is receiving bytes for nearly all that time.
`a_read_of_a_long_row_outlasts_a_full_link_that_drops_packets` still failed, for [another cause](the-switches-kept-breaking-a-long-answer-off.md).

## Test

In `tests/bugs/outcomes`, `a_read_of_a_long_row_outlasts_two_lost_connections.py`. `a_read_whose_answer_is_always_broken_off_ends_in_time.py` still holds.
