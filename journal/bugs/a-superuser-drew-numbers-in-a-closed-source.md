# A superuser drew numbers in a closed source

## How it showed

After a cut-over, a superuser or a member of `pg_write_all_data` who said `BEGIN READ WRITE` drew numbers in the source, which the target drew too.

## Cause

Closing [revokes the right to draw](a-closed-source-still-drew-numbers.md), and these roles need none.

## Fix

Right after the switch, each sequence's limit is moved to its position, so `nextval` fails with 2200H for everybody. The same commit keeps the old limits in the source's
schema `ledgerline_import`. The command that opens the source puts them back, and another import from the closed source carries them.
Nothing is moved before the switch, so a cut-over that is called off and an import that is abandoned work as before.

## Tests

`a_superuser_draws_no_number_from_a_closed_source` and `a_stopped_sequence_comes_back_as_it_was` in tests/bugs/import.

## Attempts to break it

None yet.

## Cost

The closed source shows other limits, and an unused sequence shows its first number as drawn. So do its dumps. A whole one is opened by the same command as the source,
but in a dump of single tables the limits must be raised by hand. The sequences are stopped by the time of `The import is finished.`, a moment after the target opens.
