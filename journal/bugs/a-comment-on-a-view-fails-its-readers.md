# A comment on a view failed its readers

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. That fix caused it, so it was in no release.

**How it showed.** A transaction that had read a view got 40001 at a later write, after another's `COMMENT ON VIEW`.

**Cause.** Any change of a view's row in the catalog counted as a new definition.

**Fix.** A view that differs only in its own or its columns' comments is not redefined. The comment still takes the name's turn, and so meets any rival change of the view.

**Test.** `schema/concurrent_migrations::a_comment_on_a_view_fails_none_of_its_readers`.
