# A MERGE skipped a row whose volatile condition held

**The last fix that this page describes, which tests each pair again, was [undone](../the-fix-of-waiting-joins-that-was-undone.md).** The earlier ones stand, and the README lists what is open.

## Who found it

The tester of [an earlier fix](a-merge-acted-on-rows-that-had-no-action.md), a model. That fix caused it, and no release has it.

## How it showed

After a wait, a `MERGE` left a row alone, though its condition held both before and after the rival. The condition called a volatile function.

## Cause

The row was judged as it was found, but the function read at a fresh snapshot.

## Fix

At first, such a statement judged rows only as they are now, as 0.4.0 does. It now [keeps its verdicts](a-merge-with-a-volatile-condition-acts-on-a-changed-row.md) on the rows that it waits for.

## Test

`tests/stories/waits/upserts_and_merges.story::a_merge_that_waited_updates_a_row_whose_volatile_condition_always_held`
