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
which is mended: `a_listener_hears_notifications_after_closing_a_statement`.

A third compared 18 exchanges with PostgreSQL's: a Close of a statement, a portal, a held cursor or nothing, a malformed one, with and without Flush, and in a block, a failed block or a pipeline.
After each Close an idle listener heard, and none heard inside a transaction. After a Parse that fails, a notification waits for the Sync that the client owes, where PostgreSQL sends it at once.

## Cost

None.
