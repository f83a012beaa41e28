# A failed FETCH forgot what its cursor had read

## Who found it

The tester of the commit path, a model.

## How it showed

A FETCH from a locking cursor failed inside a savepoint. After ROLLBACK TO, the transaction overwrote a rival's update of a row that the cursor had shown.

## Cause

The cursor retracts its reads so that the snapshot can move, and then compares its rows. Any failure in between left them retracted: a difference, a lock timeout or a cancel.

## Fix

`state/retraction.rs` keeps the retracted reads until the fetch confirms them. Otherwise the statement's end puts them back, and dooms the transaction if the snapshot has moved. A doomed transaction gets 40001 at its next read and at COMMIT.

## Tries and cost

To take the snapshot back was considered. Counters have been rebased and locks granted at the newer one by then, so it would need an undo of its own.

A lead asked what a cancel does before the first row is fetched. That cursor is then spent, so its reads were never shown (`a_cursor_whose_first_fetch_was_stopped_gives_no_row_of_its_retracted_reads`).

## Test

`tests/stories/cursors/locking_cursors.story::a_failed_fetch_leaves_the_cursors_reads_in_force`. In `crates/sql/session/tests/snapshot_moves.rs`, the two tests named `a_fetch_that_…`.
