# A holder whose gateway was late did not survive a change of checkers

## How it showed

During `scale`, one transaction in 949 that had only locked rows failed with "snapshot too old", with no fault.

## Cause

A new checker knows one second of its keys' history. A holder is confirmed twice a second, and could never commit if that was late once.

## Fix

With each lock, the old checker hands over the stretch of epochs in which it knows the key not to have changed. A checker whose history starts afresh keeps the same for the locks that stay with it.
A question about such keys waits until their locks have come.

## Tests

`old_locks_are_vouched_for_by_the_checker_that_hands_them_over` in `crates/sql/session/tests/lock_holders.rs`, in which no holder is ever confirmed, and `a_late_gateway_keeps_its_locks_through_scale.py` in `tests/bugs/locks`.

## Attempts to break it

A second review changed the number of checkers some 30 times under open transactions, with no gateway paused. Each that had only locked unchanged rows committed. None committed that had locked a row which was changed after its snapshot, even if another's lock on that row had been handed over.
One that also *writes* its locked row can still get "snapshot too old", as any writer may that is over a second old.

## Cost

A transfer of locks has two epochs more for each key.
