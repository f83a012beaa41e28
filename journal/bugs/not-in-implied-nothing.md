# `NOT IN` implied nothing, and followed from nothing

Found by an earlier tester, a model, as lead L27.

## How it showed

`ON CONFLICT … WHERE stage <> 8 AND stage <> 9` got 42P10 for an index with `NOT IN (8, 9)`.

## Cause

The planner's proofs knew `= ANY`, and not `<> ALL`.

## Fix

A comparison with all of up to 100 constants is spelt out, on either side of a proof. It costs planning time only beside such a partial index.

## Test

`tests/stories/writes/upserts.story::an_upsert_finds_a_not_in_index_by_its_inequalities`
