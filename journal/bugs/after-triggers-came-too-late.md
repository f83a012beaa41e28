# AFTER triggers were judged and fired too late

## How it showed

A `WHEN` that read a setting skipped rows. A trigger named `"ArchiveLines"` found that the cascade had already removed the lines.

## Cause

Conditions were tested at the statement's end, and foreign keys were always enforced before any AFTER trigger.

## Fix

A condition is tested as the row changes. Triggers whose names sort before PostgreSQL's own for foreign keys fire before the keys are
enforced, at each level of a cascade. Where a key has an action to take, triggers and actions go row by row (`foreign/turns.rs`), then come the table's
triggers for the statement, and then its children. The conditions of those for the statement are tested before any AFTER trigger fires.

If a parent leaves children behind, or takes another's key, all actions are taken first. A trigger whose function is not volatile does not see its statement's changes.

## Tests

`triggers/firing_order::an_after_triggers_condition_is_tested_as_the_row_changes` and `foreign_keys/actions_and_checks::a_trigger_named_before_ri_fires_before_a_cascade` in
`tests/stories`, with `foreign_keys/actions_and_checks::a_trigger_and_a_cascade_take_turns_row_by_row`. `triggers.story` and `volatile.story` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried a trigger that counts the children of several deleted parents. The first fix fired it for all
rows before any cascade.
A third compared a dozen cascades over three levels, with two keys, a table that refers to itself, `MERGE` and triggers that move children. The stored rows were right.
But where each row took the key that an earlier one had given up, the triggers lost their order, as `triggers_keep_their_order_when_keys_move_down.py` shows. So they did where one mended a key in time
(`triggers_keep_their_order_when_one_mends_a_key.py`).

A fourth compared 100 cases with PostgreSQL: keys that move down, deletions and `MERGE`, under `CASCADE` and `SET NULL`, beside a second key that is immediate, deferred or
`RESTRICT`, and that an early or a late trigger mends. Rows and errors agreed, and so did the order, but for six that fail: after a row has broken a key, later rows still fired
their early triggers. If one of those mended the key, the statement succeeded. That was [mended later](keys-were-checked-after-the-cascade.md).

[The order among several tables of children](a-cascade-had-a-queue-for-each-table.md) was mended later.

## Cost

The children of all rows are still read at once. If a trigger changes their table meanwhile, each parent takes a search of its own.
