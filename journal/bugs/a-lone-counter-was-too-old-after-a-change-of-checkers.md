# A lone update of a counter was too old after a change of checkers

## How it showed

Under PostgreSQL's READ COMMITTED, a lone update of a counter got 40001, "snapshot too old", during `scale` with no fault.

## Cause

Such a statement leaves that level, to be made as a delta. If it then waited over a second for a row while the checkers changed, the new ones could not judge its snapshot.
It is run again unseen after a conflict, but was not after this.

## Fix

It is run again in this case too, up to four times.

## Tests

`a_lone_update_of_a_counter_outlasts_a_change_of_checkers.py` and `a_lone_counter_that_waits_long_outlasts_a_change_of_checkers.py` in `tests/bugs/locks`.

## Attempts to break it

A second review ran 1,300 such updates, alone, with parameters and in scripts, beside a rival that moved and held their rows, through 18 changes of checkers. None failed, and each was applied once.
The error comes only from an attempt that was refused, never from one whose outcome is unknown.

## Cost

Such a statement that is too slow for the checkers' history runs five times before it fails.
