# A REVOKE overlooked a newer grant

Found by the tester of the remaining promises, a model.

## How it showed

In a transaction block, a `REVOKE` committed and took nothing away, if the right had been granted after the snapshot. So did `NOSUPERUSER`, `SET NOT NULL` and `DROP … IF EXISTS`.

## Cause

A change of schema locks and writes only its difference from the snapshot's catalog, and there was none.

## Fix

In a block, a statement that changes nothing, or that takes rights away, looks at the present catalog. If an object that it names has changed, it runs again there, or fails with 40001.
Names are matched in the statement's text, so no kind of statement has to remember that.

[A rival that is still open](a-change-that-did-nothing-passed-its-rival.md) was dealt with later.

## Test

`tests/stories/privileges/revokes_in_open_transactions.story::a_revoke_takes_a_right_that_is_newer_than_its_snapshot`

## Cost

A round trip for each such statement. A word that happens to be a changed object's name can cause a needless second run, or 40001 if the snapshot cannot move.
