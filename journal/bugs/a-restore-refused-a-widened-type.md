# `restore --table` refused a composite type that was only widened

Found by the tester of the fix before, a model, as a lead.

## How it showed

A type that had been made anew with `bigint` for `int`, or `text` for `varchar`, was refused. It worked on 0.4.0.

## Cause

Our own fix for mixed-up fields demanded the same types.

## Fix

A field may have any type that reads the old text as the same value, or refuses it.

## Cost

None.

## Test

`backup/a_table_is_restored_after_its_composite_type_was_widened.py`.
