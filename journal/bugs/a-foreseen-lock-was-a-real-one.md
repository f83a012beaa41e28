# A foreseen lock made others skip a free row

## How it showed

`SKIP LOCKED` passed over a seat, and `NOWAIT` and a `lock_timeout` failed on it, while a call ran that never touched it. The tester of transactions, a model, found it in 0.5.0.

## Cause

The gateway had learned that the function usually locks that row, and requested an ordinary lock when the call arrived.

## Fix

The checker recalls such a lock for whoever wants the row, and refuses nobody until the gateway has answered. [What the shortcuts earn](../what-the-shortcuts-earn.md) has the other options.

## Tests

`nobody_notices_a_lock_that_is_only_foreseen` and `a_foreseen_lock_is_a_real_one_once_it_is_wanted` in `crates/sql/session/tests/head_starts.rs`, and `tests/bugs/locks/a_lock_that_is_only_foreseen_makes_nobody_skip_a_row.py`.

## Cost

Two messages if somebody wants the row. A call takes one more round trip until the cluster's version is 11.
