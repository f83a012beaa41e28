# An INSERT that had waited copied newer rows

## Who found it

The tester of open leads, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, `INSERT … SELECT` waited for a rival's key, and then copied rows that were committed after it began.

## Cause

Only statements that lock or change the rows which they find kept their first snapshot.

## Fix

A client's `INSERT` keeps it too, whether it waits for a key or for a parent. Keys, conflicts and parents are judged at the newer one. A routine's `INSERT … SELECT … ON CONFLICT` is run again by itself, at its first snapshot.

## Tries and cost

As in PostgreSQL, `INSERT … WHERE NOT EXISTS` now gets 23505 if it loses such a race.

## Test

`tests/stories/waits/rechecked_rows.story::an_insert_that_has_waited_for_a_key_keeps_its_snapshot`, and `crates/sql/session/tests/after_waits.rs`.
