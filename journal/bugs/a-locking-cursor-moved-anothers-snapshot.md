# A locking cursor moved the snapshot under another cursor

## Who found it

The tester of clients, a model.

## How it showed

After a FETCH from a FOR UPDATE cursor, a report's cursor showed half of a rival's transaction.

## Cause

Every other statement that may move the snapshot first makes the remaining rows of open cursors. FETCH did not.

## Fix

A fetch from a locking cursor does so too, at every level.

## Tries and cost

The other cursors' rows are then held in memory, as they are before a write.

## Test

`tests/bugs/transactions/a_cursor_keeps_its_snapshot_beside_a_locking_cursor.py`.
