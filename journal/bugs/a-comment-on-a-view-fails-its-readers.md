# A comment on a view fails its readers

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. **It is open.**

**How it showed.** A transaction that had read a view got 40001 at a later write, after another's `COMMENT ON VIEW`. That fix caused it, and stays because it ends a loss. A retry works.

**Cause, by reading.** A comment counts as a new definition, as it does for a table.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `schema/a_comment_on_a_view_fails_none_of_its_readers.py` is marked.
