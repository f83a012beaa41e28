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

A switch passes on only whole cells, and one of 64 KiB takes over 250 ms on such a link. Two changes were built:

| change | the reproduction |
|---|---|
| None, on 0.4.0 | 40001 after 2.0 s |
| Cells of 16 KiB | 40001 after 5.0 s |
| A trunk may be silent for 3 s more while another's cells come slowly | 40001 after 4.3 s |
| Both | It held in one run of four. The others got 40001 after 15 to 21 s |

By then the link had carried two or three times the row, so spare copies seem to be asked for still. Both changes were undone, since they do not suffice, and the second may delay going around a dead switch.

[The fix for a link that drops packets](the-switches-kept-breaking-a-long-answer-off.md) does not help. Both times would have to follow the link's delay, and they also decide how soon a dead switch is gone around.

## Test

`tests/bugs/outcomes/a_read_outlasts_a_link_of_two_megabits_that_drops_nothing.py`, which is expected to fail.
