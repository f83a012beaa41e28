# A snapshot moved past what SKIP LOCKED had read

## Who found it

The tester of the commit path, a model.

## How it showed

A transaction found no free seat. Its next update moved the snapshot past a refund, so it saw the refund's stock without its seat.

## Cause

The whole scan under SKIP LOCKED was untracked, so that rivals could take the other candidates.

## Fix

`state/searches.rs` keeps these reads apart from the read set, and only a refresh asks about them. A candidate may change or go. A row that comes to match stops the snapshot.

## Tries and cost

As ordinary reads they would also be checked at each commit with a delta, where rivals' seats would conflict all the time. So a commit costs what it did. A search now remembers its ranges and candidates, and a refresh after one always asks the checkers.

## Test

`tests/stories/isolation/snapshots.story::a_snapshot_does_not_move_past_what_skip_locked_has_read`. In `crates/sql/session/tests/snapshot_moves.rs`, `the_snapshot_passes_what_became_of_candidates_but_no_new_candidate`.
