# Many long keys were lost in a hand-over

## Who found it

The tester of open leads, a model.

## How it showed

Ten transactions held 2,000 rows each, with keys of 1 KB. `scale` lost their locks, and their commits got 40001.

## Cause

A checker asked for more time to hand its locks over only for single transactions that had over 2,048, and counted keys, not bytes.

## Fix

200 bytes of keys weigh as much as a lock. All transactions that weigh over 64 locks are added up, and from 8,192 on the checker asks for 10 µs for each.

## Tries and cost

That grace also delays the replacement of a checker that dies: by calculation, one second in the reproduction. Small transactions are left out for that reason, so the queues of a sale delay no failover.

## Test

`tests/bugs/locks/many_row_locks_outlast_a_scale.py`, and `the_long_keys_of_several_transactions_add_up_to_grace` in `crates/commit/checker/tests/stories.rs`.

`a_waiting_write_misses_no_row_of_very_many_that_have_moved` got 40001 once after this fix, in a run of 32 s beside three others on two crowded cores. Alone it held three times of three, in 7 to 9 s, with the fix and without.
Its locks are too few to ask for grace. A gateway that is starved for 400 ms loses a wanted lock, which would explain the error, but that was not shown.
