# Abandoned work kept all helper threads

## How it showed

One connection whose statements could take 0.1 s called `crypt` at cost 16 two hundred times, and left. For minutes nobody could run a statement of over 2 KB.

## Cause

A statement that is stopped abandons its helper thread, and its session could start another at once. The library's hash has no checkpoint, so each went on for seconds.

## Fix

A session has one helper at a time, counting one that it has abandoned. `crypt` now runs its rounds in the statement itself, with a checkpoint in each, and takes no helper at all.

## Tests

`a_session_gets_no_second_helper_while_one_that_it_abandoned_goes_on` in `crates/base/governor/tests/stories.rs`, and `tests/bugs/limits/abandoned_work_does_not_hold_up_other_sessions.py`.

## Attempts to break it

A second review ran `crypt` among the hostile statements, with timeouts, cancels and hang-ups, and it ended in time. The governor's two stories that use helpers now take turns by a mutex,
because the number of helpers is the whole process's. The older one keeps its single helper and all of its assertions, so it is as strict.

## Cost

`crypt` shares its session's thread, so it takes longer beside other busy sessions. After a timeout, a session's next long statement may wait for the abandoned one.
