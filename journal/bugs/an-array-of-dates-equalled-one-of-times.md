# An array of dates equalled one of times

## How it showed

Where anonymous records of unlike shapes were matched, a field's array of dates could equal an array of times or of numbers, and a `uuid` a `bytea`. PostgreSQL fails with 42804.

## Cause

Values do not carry their types. A record's field was compared with its type only if it was itself an integer.

## Fix

`Field::comparand` also tells arrays apart by the type of their elements, and the types that are kept as bytes. Such records are unequal.

## Tests

`tests/stories/types/records.story::records_do_not_take_an_array_of_dates_for_one_of_times`.

## Attempts to break it

A second review tried records with like arrays, empty arrays and `jsonb` in `IN`, `UNION` and `INTERSECT`. All agreed with PostgreSQL.

## Cost

None.
