# A standard body was bound at each call

Found by the testers of rights and of open leads, each a model.

## How it showed

After a column was renamed, `DELETE FROM carts WHERE cart = forget.cart` in a `BEGIN ATOMIC` body compared the parameter with itself, and emptied the table.
A caller's search path or temporary view could also put its own function into a definer's `RETURN` body, and so make it a superuser.

## Cause

Such a body was kept as a string, with its author's search path as a setting if it needed one.

## Fix

It is stored SQL, as a view's query is (`Routine::standard_body`, `planner/src/bind/body.rs`). So it follows renames, keeps what it names from being dropped, and is dumped as a standard body.
A write's target takes no aliases for its columns, so each use of one has its own reference. So has each parameter, whose qualifier follows the routine's name.

Pinning the path always was the other option. It closes the hole, but follows no rename, and keeps the function out of indexes.

The first version also looked for the index of an `ON CONFLICT (…)` when the body was made. Restoring a dump showed that to be wrong, since indexes come last.

## Tests

`tests/stories/routines/calls_and_results.story::a_standard_body_keeps_its_meaning_through_a_rename`, `tests/stories/privileges/schema_usage.story::a_standard_body_ignores_its_callers_search_path` and `tests/stories/routines/standard_bodies.story`.

## Cost

It is a new stored form, which needs cluster version 9. Until then the body is a string, and a definer's always gets its author's path.
What 0.4.0 stored cannot be told from a body in quotes, so it has [rules of its own](an-old-standard-body-followed-its-caller.md).
The little that a view may not have, such as a collation of one's own, is now refused in such a body too.
