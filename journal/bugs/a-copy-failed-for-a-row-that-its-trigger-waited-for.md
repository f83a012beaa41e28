# A COPY failed for a row that its trigger waited for

## Who found it

The tester of SQL, a model.

## How it showed

A `COPY FROM` got 40001 if its trigger updated a row that had changed since the snapshot. An `INSERT` went on.

## Cause

The statement has to run again, and its data was kept for that only at PostgreSQL's READ COMMITTED.

## Fix

It is kept at every level if the `COPY` runs routines.

## Tries and cost

Nothing else was tried. Such a `COPY` takes up to 16 MiB more, or an eighth of its memory. One that had read more by then got 40001, until [a later fix](a-long-copy-could-not-start-again.md).

## Test

`tests/stories/waits/routines_and_triggers.story::a_copy_whose_trigger_updates_a_changed_row_goes_on`
