# Odd values change on their way out

## How it showed

`restore --table` cut a `bpchar` without a length, `export` wrote a `regclass` as a number, and the empty `"char"` was sent in binary as no byte.

## Cause

Each has its own. A column was declared by the name that messages use, which means a length of one. The catalog of an export named no objects. A `"char"` was written as text.

## Fix

A `bpchar` or a `bit` without a length is declared by that name. An export names tables, indexes, types, schemas, roles and routines. The empty `"char"` is a zero byte, in both directions.

## Tests

`odd_values_leave_unchanged` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, restored and exported eighteen neighbouring types, among them arrays of these and six `reg` types. No value changed. Binary subscribers were not tried.

## Cost

None.
