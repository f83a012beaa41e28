# A routine that has waited fails at a replaced view

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. That fix caused it. **It is open at the default level.**

**How it showed.** A block's routine updated a contested row and read a view. The view was replaced, and the block got 40001.

**Cause.** There are two.

- At PostgreSQL's READ COMMITTED, a routine that had waited asked for a newer catalog only on account of the views that it writes through.
- At the default level it does not wait at all, since its update becomes a delta. A delta passes a rival's write of its row only if all that was read is unchanged, and the view is not.

**Fix.** For the first, the routine asks about every view that it reads.

**What failed.** For the second, a commit let go of the views that were only read. The tester of that fix, a model, then added a view's price in cents to a total that the same migration had turned into dollars, and both committed. 0.4.0 does that too.
The commit cannot tell that history from the harmless one: in both, the view and the row have changed. So we undid it, and the 40001 stays.

**Tests.** `schema/concurrent_migrations::a_routine_at_read_committed_follows_a_view_that_was_replaced` and `locks/table_locks::a_delta_does_not_land_on_half_of_a_migration_of_its_view`. `schema/a_routine_that_waited_reads_a_view_that_was_replaced.py` is marked.
