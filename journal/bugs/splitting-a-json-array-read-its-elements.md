# Splitting a JSON array read its elements

## How it showed

`json_array_elements` and `json_array_length` failed if an element had `\u0000`, half of a surrogate pair or a huge number.

## Cause

They decoded each element to find its end.

## Fix

Those two check only its syntax. Functions and operators that may need an element's text fail as before.

## Tests

`tests/stories/expressions/values_and_casts.story::a_json_array_is_split_whatever_its_elements_are`.

## Attempts to break it

A second review compared 348 calls with PostgreSQL 15, on 29 odd or malformed documents as `json` and `jsonb`. The two mended functions always agreed. `json_array_elements_text` differed twice: in the code of one error, and by failing on a huge number. That is [fixed since](a-huge-json-number-was-converted.md).

## Cost

None.
