# A rolling restart took every row lock away

Found by the tester of membership, a model.

## How it showed

After `restart --keep-gateways`, a rival got a locked row, and the holder's commit failed with 40001.

## Cause

A checker did nothing when it was asked to stop, so its partitions moved as after a crash.

## Fix

From cluster version 9 on it tells the sequencer, which moves its partitions by plan. It stops once it has handed over its locks, or after a second.

## Tests

`tests/bugs/cluster/a_row_lock_outlasts_a_rolling_restart.py`.

## Cost

One new message, `ToSequencer::Leaving`.
