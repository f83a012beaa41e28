# A role's turn made a deadlock that nothing noticed

## How it showed

Two transactions of one role had each created a table. One had added to a counter, and the other had locked that row. Both `COMMIT`s waited for ever, and so did the role's later large changes of schema.

## Cause

A commit that adds to [a role's share of the catalog](a-catalog-filled-the-gateways.md) takes that role's turn, in an errand. It kept the turn while it waited for a row. The search for deadlocks does not know
that an errand belongs to a transaction, so it saw no cycle.

## Fix

A commit gives the turn up before it waits for a row. Once it has the row, it takes the turn anew, and is judged again by the newest catalog.

## Tests

`tests/bugs/limits/two_migrations_of_one_role_do_not_wait_for_each_other_for_ever.py`.

## Attempts to break it

A second review tried the two transactions at two gateways, with the row held by `FOR UPDATE`, `FOR SHARE` or an update. The holder committed or rolled back, or the waiting commit was cancelled. In all nine cases nobody hung, and the counter and the tables agreed with the answers. A share that fills between two turns was not tried.

## Cost

Such a commit takes the turn once more for each row that it waits for. Every other commit has one more test of an empty option.
