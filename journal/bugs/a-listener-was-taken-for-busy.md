# An idle listener was taken for busy

## How it showed

After a failed `COPY`, a listener heard nothing until it ran another statement.

## Cause

The COPY messages that follow a failure, and a lone Flush, marked the session as busy, and no ReadyForQuery came to end that.

## Fix

They leave an idle session idle.

## Tests

In `tests/bugs/outcomes`: `a_listener_hears_notifications_after_a_failed_copy`.

## Attempts to break it

A second engineer, who did not write the fix, tried CopyFail, stray COPY data in a pipeline, and other messages without a Sync. Close with Flush still left a listener deaf,
which is mended: `a_listener_hears_notifications_after_closing_a_statement`. Only its author has tried that.

## Cost

None.
