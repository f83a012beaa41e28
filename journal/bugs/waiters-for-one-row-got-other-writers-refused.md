# Waiters for one row got other writers refused

Found by a tester of overload, a model. S5.

## How it showed

While one session held a counter for 4 s during a sale, inserts into another table waited a second and got 40001, on an idle cluster. Reads of a lost range did the same to other reads.

## Cause

A waiter gave back its permit only if it held no other lock. A reader of a lost range never did.

## Fix

Any transaction that is known to stand in a row's queue sets its permit aside, and counts again once it goes on. So does one in `pg_sleep`. The thread also counts the transactions that wait for a range whose replicas are all silent while other stores answer, and its limiters excuse that many.

## Cost

More buyers who hold their seats can now queue for one counter: as many as there are connections, where it was about 256 a second for each thread.

## Test

`waiters_for_one_row_hold_up_no_other_writer` and `readers_of_a_lost_range_hold_up_no_other_reader` in the simulator's `tests/congestion.rs`, which need no luck. The reproduction is `tests/bugs/checkouts/waiters_for_one_row_get_no_other_writer_refused.py`.
