# Rows that held each other were changed together

## How it showed

Two statements succeeded that PostgreSQL fails with 23503. Neither left an orphan.

- One deleted two parents, each with a child that only the other's cascade removes.
- One changed the keys of two rows that refer to each other, and that its transaction had written. PostgreSQL checks such a row's references again.

## Cause

We take the actions for all the rows of a round, and check afterwards. PostgreSQL checks in each row's turn. To do the same would fail statements that it runs, since its order of rows and keys need not be ours.

## Fix

After a round, each child that an action has changed tells which checks it would have failed, and whose turns could have mended them (`foreign::circle`). The round fails only if no order of turns passes all checks.

**Rounds with triggers or volatile functions are open,** since those might mend a key in another order: `the_rarest_statements_that_postgresql_rejects_are_rejected.py`.
Rows that a change of schema has rewritten do not count as written, since PostgreSQL may have left them alone.

## Tests

`foreign_keys/actions_and_checks::parents_that_hold_each_other_are_not_deleted_together`, `foreign_keys/actions_and_checks::new_rows_that_refer_to_each_other_are_not_renumbered_together` and `foreign_keys/actions_and_checks::rows_that_pass_their_keys_in_some_order_are_changed_together` in `tests/stories`.

7,500 random schemas, rows and statements were compared once with PostgreSQL 15. 138 more now fail as there, and none that both had run.

## Attempts to break it

A second review compared 1,152 deletes and renumberings of trees and circles with PostgreSQL 15. None that both had run fails.
Two odd keys that pass only here are open: `odd_keys_and_types_fail_where_postgresqls_do.py`.

## Cost

Such statements now fail, as in PostgreSQL. A cascade from several rows sorts their keys once more, if a table of children has two keys to them or is among them.
In one run on a busy machine, two such cascades to 100,000 rows each took 2 s of the gateway's processor, where they had taken 1 s. Its peak memory grew by 6% at most.
