# A child missed the parent that its trigger had seen

## How it showed

Under PostgreSQL's READ COMMITTED, four sessions inserted children whose trigger added the parent `ON CONFLICT DO NOTHING`. Two of 240 inserts failed with 23503. None does in PostgreSQL.

## Cause

The trigger's statement has a fresh snapshot, and found a parent that a rival had just added. The key was checked at the older snapshot of the insert.

## Fix

If a statement has triggers or volatile routines and a parent seems to be missing, the key is checked at a fresh snapshot, as it always is in PostgreSQL (`verify_for` in `execute/foreign.rs`).

## Tests

`tests/bugs/queries/a_child_finds_the_parent_that_its_trigger_has_seen.py`.

## Attempts to break it

None yet.

## Cost

Such a statement reads its parents before it locks them, and takes one more snapshot if one is missing.
