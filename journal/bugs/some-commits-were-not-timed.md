# Some commits were not timed

Found by the tester of the operator's tools, a model.

## How it showed

`SlowCommits` could not fire for a `CALL`, a `WITH … INSERT`, a whole transaction in one query, or a pipeline.

## Cause

A statement's first word decided, and a Sync was not timed.

## Fix

The session says whether it has tried to commit writes. Changes of schema and loads stay out, since their time would fire the alert.

## Test

`tests/bugs/operate/every_slow_commit_is_seen_by_its_alert.py`

## Cost

One more look at the clock for a Sync that comes by itself.
