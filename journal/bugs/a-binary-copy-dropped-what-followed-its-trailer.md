# A binary COPY dropped what followed its trailer

## Who found it

The tester of clients, a model.

## How it showed

Of two dumps that were sent together, only the first was loaded.

## Cause

The decoder ignored all data after the end mark, which is right only for text and CSV.

## Fix

Such data gets 22P04.

## Test

`tests/bugs/transactions/a_binary_copy_drops_no_rows_after_a_trailer.py`.
