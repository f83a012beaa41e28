# A missing parent was not a read

## How it showed

A transaction inserted an order, got 23503 because the account did not exist, and went on from a savepoint or in a handler. A rival then created the account and
credited a wallet, in one transaction. The first locked that wallet, and got the credited row where PostgreSQL fails with 40001. So it had seen half of the rival's work.

It was found by trying 80 kinds of read, failing ones among them, against 13 kinds of change. After each pair the reader had to fail, or get the same answer again.

## Cause

A snapshot moves only if all that was read is unchanged. The look for a parent is left out of the reads, except at `SERIALIZABLE`, because a parent that is found is protected by its
existence key. That key is written only when a row goes away, so nothing stood for a parent that was not found.

## Fix

The parent that the error names counts as read. No other does, so a transaction without that error depends on nothing new.

## Tests

`a_parent_that_was_missing_stays_so_for_its_transaction`, in tests/bugs/locks. It also checks that another new parent does not keep the snapshot from moving.

## Attempts to break it

A second review caught 23503 on either side of a key, and 23505, at PostgreSQL's READ COMMITTED, at REPEATABLE READ and at SERIALIZABLE. A rival then removed the error's reason.
In some 190 such cases, no snapshot moved past that, and no 40001 was new where PostgreSQL has none.

We ran the pairs of reads and changes again, and random interleavings of three transactions against a serial model on PostgreSQL.

## Cost

A statement that fails with 23503 makes one more lookup. A transaction that catches the error may get 40001 if that very parent is then created.
