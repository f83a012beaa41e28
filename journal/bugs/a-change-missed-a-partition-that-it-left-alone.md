# A change of a family missed a rival on a partition that it left alone

Found by the fixer of changes of schema, a model, while looking for variants of [a lost `DROP DEFAULT`](a-partitions-default-outlasts-its-drop.md).

## How it showed

A block's `SET DEFAULT`, `DROP DEFAULT`, `DROP NOT NULL` or `ENABLE TRIGGER` on a parent had work to do for one partition only. A rival had changed another since the snapshot, which could not move.
The block committed, and the rival's default, `NOT NULL` or disabled trigger stayed in force.

## Cause

A change relied on the whole family only if the parent's own columns or parts differed. And since it did change something, it did not count as one that does nothing.

## Fix

A command that may find its work done gets its partitions from `partitions_to_change`, which has the commit require all of the family.

## Cost

Such a change waits for open changes of any partition, as in PostgreSQL, and gets 40001 if its snapshot cannot follow them.

## Test

`schema/concurrent_migrations::a_change_that_recurses_meets_its_rival_on_a_member_that_it_leaves_alone`, where 10 of 20 cases failed, and a mutant.
