# A huge JSON number was converted

## How it showed

`json_array_elements_text('[1e1000000]')` failed with 22003, and so did `->>` and its kin. PostgreSQL returns the number as written.

## Cause

The parser that splits a `json` value and decodes its strings also converted its numbers.

## Fix

It only checks their syntax.

## Tests

`tests/stories/expressions/values_and_casts.story::a_huge_json_number_is_given_as_text`.

## Attempts to break it

A second review checked that ordinary numbers keep their spelling through `->>`, `#>>`, `json_each_text`, `json_to_record`, `json_populate_record` and `json_strip_nulls`. They do.

## Cost

None.
