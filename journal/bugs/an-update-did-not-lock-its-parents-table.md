# An update did not lock its parent's table

## Who found it

The fixer of transactions, a model, among variants of [a related bug](a-waiter-kept-its-outdated-plan.md).

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction gave an order another fan while the table of fans was altered. Its COMMIT got 40001.

## Cause

Only an `INSERT` locked its parents' table.

## Fix

Every check that locks parents first locks their table.

## Tries and cost

That is one more round trip for a transaction's first such update, in such a database only.

## Test

`an_update_of_a_child_waits_for_a_change_of_its_parents_table` in `crates/sql/session/tests/after_waits.rs`.
