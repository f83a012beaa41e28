# A row that was given back, and then offered to a pick, stayed locked

Found by the tester of the fixes to locks, a model. [An earlier fix](skip-locked-passed-a-row-during-a-scale.md) had missed it.

**How it showed.** During a `scale`, a transaction said `ROLLBACK TO s` and then `SELECT … LIMIT 1 FOR UPDATE SKIP LOCKED`, which took another row. Others skipped the row that it had given back until it ended.

**Cause.** A gateway remembers what a transaction has given back, to repeat that to the next checker. It forgot a key as soon as the key was asked for, although a pick takes only some of its candidates.

**Fix.** It still forgets them while the pick is open, since a release could undo a grant that is on its way. Afterwards it notes again those that the transaction has not taken, and releases them at once if any of its locks has moved (`locks/picking.rs`).
Only gateways have changed, and they send nothing that a checker of 0.4.0 does not know.

**What remains,** by reading. The row may look busy for the round trip of that pick. And if such a row is taken again in a shared mode before the news of the transfer has come, its next checker keeps the stronger mode.

**Cost.** A pick looks up its candidates if its transaction has given anything back. After a transfer it may send one more release to each checker.

**Test.** `a_row_that_is_given_back_as_it_is_handed_over_and_then_offered_is_held_only_if_taken` in `crates/sql/session/tests/lock_holders.rs` forces the race, and has two mutants.
`tests/bugs/locks/a_row_that_is_given_back_and_offered_again_is_free_after_a_scale.py` depends on luck.
