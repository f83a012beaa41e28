# Names and values in strings were misread

## How it showed

`'a b'::regclass` and `'a"b'::regclass` meant the table `ab`. `'010'::xid` was 10, where PostgreSQL has 8. A value of the type `json` could not have `\u0000`.

## Cause

Each was read by a rule that is right for something else: a name lost all spaces and quotes, an id was read as an integer, and `json` was checked as `jsonb` is.

## Fix

Only a quote that begins a name quotes it, and only the spaces around it are dropped. An id that is in octal, negative or too large is refused.
`json` takes `\u0000`, and taking it apart then fails.

## Tests

`tests/stories/expressions/values_and_casts.story::names_and_values_in_strings_are_read_as_in_postgresql`.

## Attempts to break it

A second review compared 50 statements with PostgreSQL, and found that [`json` rejected more](json-rejected-what-it-need-not-read.md). Malformed names such as `'"a"b'` were still read where PostgreSQL rejects them. [Fixed since](doubtful-names-and-locks-were-misjudged.md).
`json_array_elements` and `json_array_length` [failed on `\u0000`](splitting-a-json-array-read-its-elements.md).

## Cost

None.
