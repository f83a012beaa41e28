# A drop of an unread view meets a change below it

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. **It is open.**

**How it showed.** A block that only dropped a view got 40001, after a rival changed the view or table below. That fix caused it, and stays because it ends a loss. A retry works.

**Cause, by reading.** `save` requires those definitions whether or not the block has read them.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `schema/a_drop_of_an_unread_view_commits_beside_a_change_below_it.py` is marked.
