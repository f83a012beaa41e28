# A widened identity kept its setval after a rollback

## Who found it

The tester of clients, a model.

## How it showed

Ids were given again after a migration was rolled back.

## Cause

To widen a sequence made no new incarnation, so that writers need not wait for the rewrite.

## Fix

Only a statement that is its whole transaction is spared the new incarnation.

## Tries and cost

In a transaction block, `nextval` of that sequence now waits for the migration.

## Test

`tests/stories/sequences/sequences.story::a_rolled_back_widening_of_an_identity_undoes_its_setval`.
