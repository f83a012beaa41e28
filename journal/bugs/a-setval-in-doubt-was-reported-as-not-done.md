# A setval in doubt was reported as not done

## Who found it

The tester that kept a record, a model.

## How it showed

The journals were paused for 9 s while sessions set their sequences back. Some calls got 40001 and took effect all the same, so numbers repeated. 0.4.0 held in two runs, probably since its commits do not wait for a journal to keep their cut.

## Cause

`setval` commits in a transaction of its own. Such a commit's unknown outcome is turned into a timeout, so that it is not taken for the client's. That is harmless for a reservation, but this commit is the call's effect.

## Fix

`setval` goes through `aside_for_good`, which reports the doubt as 40003. To try again inside the call was rejected: if the first try had committed and others had drawn since, the second would hand their numbers out again.

## Test

`tests/bugs/outcomes/a_setval_that_gets_40001_has_done_nothing.py`. It depends on a commit being under way in the pause, which 24 sessions made so in 3 runs of 3.
