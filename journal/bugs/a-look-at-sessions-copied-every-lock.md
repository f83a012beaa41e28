# Each look at the sessions copied every lock of a large `DELETE`

## How it showed

Two clients that polled `pg_stat_activity` or `pg_blocking_pids` stopped all sessions of the `DELETE`'s thread for 30 s. The tester of overload and the tester who recorded faults, both models, found it in 0.5.0. 0.4.1 has it too.

## Cause

One function gave all of a transaction's locks, and each caller threw most away. And the thread answered questions for as long as any were waiting.

## Fix

That function is gone. One gives the awaited locks, from the latest request. Another gives the granted ones, among named keys or up to a limit. A thread runs its sessions after a millisecond of questions.

## Tests

`looking_at_sessions_beside_a_large_delete_holds_up_nobody.py` and `asking_who_blocks_a_session_beside_a_large_delete_holds_up_nobody.py` in `tests/bugs`.

## Cost

None. `status` now also sees the wait of a session that holds very many locks.
