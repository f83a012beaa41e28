# An array of integers lost its bits

## How it showed

`ARRAY[5]::bit(3)[]` was `{100}`, where PostgreSQL has `{101}`. A second review found it because [another fix](casts-to-a-length-hid-keys.md) had made it right under `GROUP BY` alone.

## Cause

Each element was cast to `bit`, which keeps one bit of an integer, and only then was the array given its length.

## Fix

The elements of an `ARRAY[…]` that is cast to bits get their length together with their type, in every query.

## Tests

`tests/stories/expressions/values_and_casts.story::an_array_of_integers_keeps_its_bits_in_a_cast`, which also has nested arrays, a domain, literals and an empty array.

## Attempts to break it

A second review compared 120 such casts with PostgreSQL, in a query, under `GROUP BY` and in a view, and ran the views' definitions again. They had integers, bits, text, NULL, nested arrays, `varbit` and domains. No answer differed.

## Cost

Stored expressions with such a cast give the right value from now on. An index or a generated column that holds the wrong ones must be made anew.
