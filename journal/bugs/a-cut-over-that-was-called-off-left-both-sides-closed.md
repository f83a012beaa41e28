# A cut-over that was called off left both sides closed

## How it showed

The importer was killed before it had opened the source again. `--cut-over` was then refused for some obstacle, and the source stayed
closed.

## Cause

The command looked for obstacles to a new request before it had finished with the old one.

## Fix

It first waits until the old request has been called off, and does that itself if no other importer is at work.

## Tests

`tests/bugs/import/a_cut_over_that_is_called_off_opens_the_source.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried `--follow` after the kill, `--cut-over` with no obstacle, and both at once. Each time
the source was opened and the target stayed closed.

## Cost

None.
