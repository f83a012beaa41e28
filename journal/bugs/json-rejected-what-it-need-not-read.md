# The type json rejected values that it need not read

## How it showed

`'"\ud83d"'::json`, which has half of a surrogate pair, and `'1e1000000'::json` failed. PostgreSQL keeps both as they are written.

## Cause

The check of a value decoded its strings and numbers.

## Fix

It checks only their syntax. Taking such a value apart, or making `jsonb` of it, fails as before.

## Tests

`tests/stories/expressions/values_and_casts.story::json_takes_whatever_has_the_right_syntax`.

## Attempts to break it

A second review passed three such values to eleven functions and casts, and tried malformed ones. Nothing crashed or gave another value than PostgreSQL. [Splitting an array](splitting-a-json-array-read-its-elements.md) failed where it need not.

## Cost

None.
