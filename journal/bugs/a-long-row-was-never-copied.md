# A range with a very long row was never copied

## How it showed

At 250 Mbit/s a range with a row of 40 MB was never moved or repaired, and the attempts filled the link.

## Cause

A page had a fixed second to arrive, and a row is never divided.

## Fix

The time doubles whenever a page is late, up to 32 s, and goes back when one comes sooner.

## Tests

`tests/bugs/limits/a_range_with_a_very_long_row_is_copied_over_a_slow_link.py`.

## Attempts to break it

A second engineer, who did not write the fix, only read it. The wait is shared by all of a node's copies, so another range's quick page can shorten it again, but only until that range is whole.

## Cost

A copy whose sources are all frozen may take up to 32 s to turn to another.
