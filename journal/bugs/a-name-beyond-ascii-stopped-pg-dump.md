# A name beyond ASCII stopped pg_dump

Found by the tester of connectors, a model.

## How it showed

No table could be dumped from a database that had one named `événements`.

## Cause

`pg_dump` takes the first `"char"` of each type's name, and one beyond ASCII was refused.

## Fix

A `"char"` may be any byte, and is written in octal as in PostgreSQL. That waits for `ledgerline upgrade`, since 0.4.0 cannot read such a row.
The first attempt made the binary input exactly one byte, and so broke the reading of stored values, which went through it. The second test below caught that before it landed.

## Test

`feed/a_dump_takes_a_name_that_begins_beyond_ascii.py` and `feed/a_letter_beyond_ascii_is_written_in_octal.py`.
