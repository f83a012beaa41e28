# A routine that had waited failed at a replaced view

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. That fix caused it, so it was in no release.

**How it showed.** A block's routine updated a contested row and read a view. The view was replaced, and the block got 40001.

**Cause.** There were two.

- At PostgreSQL's READ COMMITTED, a routine that had waited asked for a newer catalog only on account of the views that it writes through.
- At the default level it did not wait at all, since its update became a delta. The commit of a delta validates what was read, and so the view's definition. Mending the first cause alone left the reproduction failing.

**Fix.** The routine asks about every view that it reads. Under snapshot isolation, a commit lets go of the views that were only read, unless the transaction has changed the schema, as a swap does.

**What is left.** Between statements, the snapshot still passes no change of a view that was read, or the transaction could see half of a migration. So a later wait for a row can end in 40001, as it does after a read of an altered table.

**Cost.** One pass over the guards at a commit.

**Tests.** `schema/a_routine_that_waited_reads_a_view_that_was_replaced.py` and `schema/a_routine_at_read_committed_follows_a_view_that_was_replaced.py`.
