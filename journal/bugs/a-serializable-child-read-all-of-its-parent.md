# A serializable child conflicted with any update of its parent

## Who found it

The tester of the commit path, a model.

## How it showed

An order's COMMIT got 40001 because its event had been renamed.

## Cause

The parent's own key counted as read, and a checker takes any replacement of a row for a change of all of it.

## Fix

A parent that is found is only required to stay, as at the other levels. The keys still count as read if one is missing.

## Tries and cost

The first try also dropped the read by which a transaction keeps the parents of a foreign key that it has itself added. Two older tests caught that. A third, `a_parent_may_change_but_not_vanish_under_a_new_child`, expected the needless 40001, and now expects the commit.

## Test

`tests/stories/foreign_keys/beside_other_transactions.story::a_serializable_child_outlasts_an_update_of_its_parent`.
