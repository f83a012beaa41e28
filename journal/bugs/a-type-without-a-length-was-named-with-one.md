# A type without a length was named with one

## How it showed

An import stopped at an update of a table that had no key and a column of `bpchar[]`: "the source changed a row that the target does not have".

## Cause

`format_type` called that type `character[]`, and a `"bit"` without a length `bit`. Both are read back with a length of one, which cuts values. Dumps use the same names.

## Fix

It names them as PostgreSQL does, by the rule that casts in stored SQL already had.

## Tests

`a_type_without_a_length_is_named_without_one` in tests/bugs/import.

## Attempts to break it

A second review imported a table without a key that had `bpchar`, `bpchar[]` and `"bit"`, and deleted from it. Both sides ended the same.

## Cost

None.
