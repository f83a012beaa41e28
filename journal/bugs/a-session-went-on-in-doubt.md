# A session went on as if a commit in doubt had failed

## How it showed

After 40003, a session lost the `LISTEN`, `SET` and temporary table of a transaction that had committed.

## Cause

Any failure of a commit put the session's old state back.

## Fix

If the transaction has changed the session's own state, 40003 ends the connection.

## Tests

In `tests/bugs/outcomes`: `a_commit_in_doubt_is_whole_in_its_own_session`.

## Attempts to break it

A second engineer, who did not write the fix, put ten commits in doubt. `SET ROLE`, `SET SESSION AUTHORIZATION`, `set_config`, `UNLISTEN`, a held cursor, and a temporary table that was
made or dropped each ended the connection. After a plain write, `SET LOCAL` or a temporary row it went on, with the right state.

## Cost

Such a client must connect again.
