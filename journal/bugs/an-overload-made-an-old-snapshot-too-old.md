# An overload made an old snapshot too old

Found by a tester of overload, a model. S5.

## How it showed

A reader whose snapshot was five minutes old got 40001, "snapshot too old", after a moment's overload of storage, although every store held that snapshot.

## Cause

One function answered both a read that the store could not serve and one that it had no time for. It said `TooOld` for any snapshot beyond the retention.

## Fix

A read that is shed for lack of time gets `Busy`, or `Elsewhere` before cluster version 11. That costs nothing.

## Test

`an_old_snapshot_outlasts_an_overload` in the simulator's `tests/congestion.rs`, and `tests/bugs/checkouts/an_old_snapshot_outlasts_a_moments_overload_of_storage.py`.
