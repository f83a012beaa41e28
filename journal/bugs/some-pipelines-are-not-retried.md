# Some pipelines are not retried

Open. The lead came from the tester of transactions and connectors, a model.

## How it shows

A pipeline that loses a conflict gets 40001 if it has over 4,096 statements, or has taken or released a session's advisory lock. Nothing wrong is stored.

## Cause

The history of a pipeline has a bound, and no rollback undoes a session's lock.

## What a fix would take

The history could be bounded by the session's memory instead. A lock that the first try took could be kept, with its count put back for the second.
After an unlock, the retry would have to take the lock again before its first statement. None of this has been tried.

## Test

`tests/bugs/outcomes/a_long_pipeline_or_one_with_a_sessions_lock_is_retried.py`, marked as expected to fail.
