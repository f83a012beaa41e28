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

A second review tried six sessions at two gateways that added such children while others deleted the parents, at each isolation level. No orphan was left, and no insert failed with 23503.

But if a rival deleted the parent after the insert had begun, and the trigger put it back, the commit failed with 40001. So the snapshot is also renewed if a routine has written the parents' table.
See `a_child_keeps_the_parent_that_its_trigger_has_put_back.py`.

Another review tried that with five writers at two gateways whose triggers inserted, upserted or updated parents, or undid their insert, while two rivals deleted them. The keys cascaded or set NULL, and referred
to primary and to unique keys. No orphan showed, during the run or after it.

## Cost

Such a statement reads its parents before it locks them, and takes one more snapshot if one is missing or their table has been written.
