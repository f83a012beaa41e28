# A routine that has waited fails at a replaced view

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. **It is open.**

**How it showed.** A block's routine waited for a row, then first read a view that had been replaced meanwhile, and got 40001. That fix caused it, and stays because it ends a loss. A retry works.

**Cause, by reading.** The routine asks for a newer catalog only on account of the views that it writes through.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `schema/a_routine_that_waited_reads_a_view_that_was_replaced.py` is marked.
