# Two quadratic loops had no checkpoint

## How it showed

An enum of 110,000 labels, or as many named windows, kept a gateway's thread for 12 s, whatever the statement's limit.

## Cause

The searches for a duplicate name counted no work, so nothing could preempt or stop them.

## Fix

They count it. Other such loops have not been searched for.

## Tests

`tests/bugs/limits/no_statement_keeps_its_thread_past_its_time_limit.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried 60,000 sort keys, WITH queries, constraints, parameters, variables and fields. Each
statement ended within its limit.

## Cost

None.
