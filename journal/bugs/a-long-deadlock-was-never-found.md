# A deadlock of 65 transactions was never found

## Who found it

The tester of limits, a model.

## How it showed

All of them waited for good.

## Cause

A chain of waiters was cut at 128, and the victim must see its cycle twice.

## Fix

A full chain loses its oldest transaction instead of its last. The youngest stays, and gives up once it has met itself twice.

## Tries and cost

It is still slow: 34.5 s for a ring of 65. A ring of 150 ends too, in the simulator (`a_deadlock_that_is_longer_than_any_chain_has_one_victim`). The messages keep their form.

## Test

`tests/bugs/isolation/a_deadlock_of_many_transactions_ends.py`.
