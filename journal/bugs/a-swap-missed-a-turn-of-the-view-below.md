# A swap of a view missed a turn of the view below it

Found by the tester of [the fixes to swaps](a-swap-missed-a-new-subpartition.md), a model. 0.4.0 has it.

**How it showed.** A migration copied a view of a view, and pointed the outer one at the copy. Meanwhile a rival pointed the inner one at another table, and inserted. Both committed, and the view lacked that row.

**Cause.** The swap required the definitions of the table at the bottom, and not of the views on the way there.

**Fix.** It requires those too, at every level. That alone changed nothing at the default level: a view that was only read did not count as a read, so the transaction moved on to the rival's catalog. Now it counts, as a table does.

**Cost.** One note for each view that a statement reads. A transaction that has read a view can no longer move its snapshot past a change of it, and may get 40001 instead.

**Test.** `schema/concurrent_migrations::a_swap_of_a_view_misses_no_row_behind_a_replaced_inner_view`, its twin for PostgreSQL's READ COMMITTED, `a_swap_of_a_view_misses_no_turn_of_the_view_below`, and a mutant.
