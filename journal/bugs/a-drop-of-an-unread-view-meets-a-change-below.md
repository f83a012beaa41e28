# A drop of an unread view met a change below it

Found by the tester of [the fix to swaps of views](a-swap-missed-a-turn-of-the-view-below.md), a model. That fix caused it, so it was in no release.

**How it showed.** A block that only dropped a view got 40001, after a rival changed the view or table below.

**Cause.** `save` required those definitions whether or not the block had read them.

**Fix.** They are required only if the transaction uses one of them, before the drop or after it. To ask only at the drop would miss a migration that drops first and copies second.
The snapshot passes no change of them either way, so a later copy is made by the definitions that the drop saw.

**Tests.** `schema/concurrent_migrations::a_drop_of_an_unread_view_commits_beside_a_change_below_it`, and for the later copy `a_view_that_is_dropped_before_its_table_is_copied_misses_no_turn_below` with a mutant.
The first could not have passed even on PostgreSQL, since it left a replaced view behind between its cases. It now drops that.
