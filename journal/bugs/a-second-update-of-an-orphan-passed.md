# A second update of an orphan passed

Found by a tester, a model.

## How it showed

A transaction that updated an old orphan twice under a `NOT VALID` foreign key committed. PostgreSQL fails the second update with 23503.

## Cause

An unchanged key was never checked. PostgreSQL checks it if the transaction has written the row before.

## Fix

So do we, for keys that are not valid. Under any other the check could not fail. A row that a foreign key's action changes is not checked again.

Costs: an update of a table with such a key is no short write, and a program that updates an orphan twice now fails.

## Test

`foreign_keys/actions_and_checks::a_second_update_of_an_orphan_meets_its_foreign_key`, and the story `tests/stories/foreign_keys/old_orphans.story`.
