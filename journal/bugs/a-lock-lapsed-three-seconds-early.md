# A lock lapsed three seconds early

## Who found it

The tester that kept a record, a model.

## How it showed

Another session got an advisory lock 12 s into a pause of its holder's gateway, where 15 s are promised. The old holder committed nothing under it. 0.4.0 does the same.

## Cause

The lease of 15 s counted from the last heartbeat, which may be 3 s old when a gateway falls silent.

## Fix

The lease is now the promised silence, plus the time between heartbeats, plus 0.1 s. A heartbeat each second would have kept it shorter, at three times the commits.
The waiter judges the lease, so a gateway of 0.4.0 still takes a lock early during a rolling upgrade.

## Test

`tests/bugs/locks/a_session_keeps_its_advisory_lock_through_a_pause_of_fourteen_seconds.py`, and one in `advisory_locks.rs` that looks just before and just after the lease ends.

## Cost

A dead gateway's locks are free after 15 to 18 s, and not after 12 to 15.
