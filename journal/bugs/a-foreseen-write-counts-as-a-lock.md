# A write that was only foreseen counted as a lock

## How it showed

After a plain `SELECT` that is usually followed by an `UPDATE`, `SKIP LOCKED` passed over the row for a moment, and `NOWAIT` failed.

## Cause

The gateway has a foreseen write checked before `COMMIT`. The checker could not tell that intent from a commit under way.

## Fix

A check says whether it is early. If only early ones are in the way of somebody who will not wait, the checker recalls them, and answers when they are gone. The gateway revises such a check to nothing,
unless its transaction has begun to commit.

## Tests

`a_write_that_is_only_foreseen_is_recalled_for_whoever_will_not_wait` among the stories of the checker, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review taught a gateway to foresee an update, and then asked for the row from another 40 times, in four modes with `SKIP LOCKED` or `NOWAIT`. It was never skipped or refused. No faults were tried.

## Cost

A check is a byte longer, and there is a new message. `SKIP LOCKED` and `NOWAIT` wait a round trip for the recall, or until the check's deadline if its gateway is dead.
