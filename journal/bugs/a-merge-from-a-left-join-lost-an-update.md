# A `MERGE` from a left join lost an update

The change that caused this has since been [undone](../the-fix-of-waiting-joins-that-was-undone.md), and this mend with it. The tests stay, and hold.

Found by the tester of the fixes to waiting joins, a model. It was a regression of those fixes, and in no release.

**How it showed.** At PostgreSQL's READ COMMITTED, `MERGE … USING a LEFT JOIN b … WHEN MATCHED` waited for a rival. It then overwrote the rival's update, or brought back its deleted row.

**Cause.** A `MERGE` that keeps unmatched rows joins its target as it was found, and renews the join's right input at each row's turn. Any left join at the top of the plan was taken for that one.
But the optimizer may put the source's own left join there. Then the wrong input was renewed, and the target was written as it was found.

**Fix.** The join counts only if its right input scans the target (`locking/found_pairs.rs`). Otherwise the target's rows are brought up to date as they are read, as in any inner join.

**Test.** `tests/stories/waits/upserts_and_merges.story::a_merge_from_a_left_join_keeps_the_update_that_it_waited_for`.
