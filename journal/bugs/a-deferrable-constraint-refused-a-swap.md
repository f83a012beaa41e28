# A deferrable constraint refused a swap in the middle of its statement

Found by the tester of constraints, a model.

## How it showed

A swap of two rows' keys under a `DEFERRABLE` constraint got 23505 if a trigger read the table, or if the swap had a `WITH`.

## Cause

Such a statement writes in several parts, and the constraint was checked after each.

## Fix

A part that breaks such a constraint puts its rows off, and the statement checks them at its end. While two ranges overlap, a new range's neighbours no longer tell whether it has a rival. So rows that are written meanwhile are checked again too.

## Test

`constraints/deferred_constraints::a_deferrable_constraint_is_checked_at_the_end_of_its_statement`, and the story `tests/stories/constraints/pending_checks.story`, with a mutant. That survived the script's first two forms, since a scan gives all of the transaction's own entries up to the nearest stored one. The rival is hidden only behind a stored entry that has been deleted.
