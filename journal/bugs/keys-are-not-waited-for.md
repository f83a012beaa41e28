# Two kinds of statement did not wait for a key

## How it showed

Under PostgreSQL's READ COMMITTED, `ON CONFLICT DO NOTHING` skipped its row for a key that a rival was deleting. `FOR UPDATE` let in children that refer to another unique key than the primary.

## Cause

The first asked for no lock on a key that it found. In the second, the parent locked the key of its row, and the child that of the index entry.

## Fix

The insert takes a turn at the row's key until its statement ends. The child holds the key of the row too.

## Tests

`a_key_that_is_being_removed_is_not_yet_a_conflict` and `for_update_keeps_out_children_that_refer_to_any_unique_key` in `crates/sql/session/tests/lock_holders.rs`, and their reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried five holders of a parent against five writers of its keys or its children. Three of the 25 differ from PostgreSQL. Two are the cost below. In the third, a rival changes only the primary key, and a duplicate of the row's other unique key [got 23505 at once](a-duplicate-does-not-wait-for-a-moving-row.md), where PostgreSQL first waits.

## Cost

A round trip for each. `DO NOTHING` also waits for a `FOR UPDATE` of its row, which PostgreSQL does not.
