# A deep queue on a slow link fails a long read

## Who found it

A tester, a model.

## How it showed

At a gateway whose link delivered 2 Mbit/s and dropped nothing, a read of a row of 1.6 MB got 40001 after 2 s.

## Cause

The gateway's debug log shows it. The answer fills the link's queue, so other machines' switches seem silent for 250 ms, and their circuits are broken.
Each direct connection then times out after a second, behind that same queue. Which of the lost connections carried the row was not traced.

## Fix

**None yet.**

## Tries and cost

No fix has been tried. [That for a link that drops packets](the-switches-kept-breaking-a-long-answer-off.md) does not help. Both times would have to follow the link's delay, and they also decide how soon a dead switch is gone around.

## Test

`tests/bugs/outcomes/a_read_outlasts_a_link_of_two_megabits_that_drops_nothing.py`, which is expected to fail.
