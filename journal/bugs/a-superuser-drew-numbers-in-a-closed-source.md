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

`a_superuser_draws_no_number_from_a_closed_source`, `a_stopped_sequence_comes_back_as_it_was` and `a_dump_of_a_closed_source_has_its_sequences` in tests/bugs/import.

## Attempts to break it

A second review tried 2,000 sequences, locked ones, descending and cycling ones, those at the edge of their type, and a kill right after the switch, with and without opening the source before
the import was resumed. A whole dump, restored and opened, had each sequence as it was, and drew the same numbers as the target. Two faults were mended:

- A sequence at its first number was given a step of two, which stayed unnoticed in a partial dump once its limit was lifted. Now its other limit moves by one, unless its type ends there.
- A second import skipped the first number of an unused sequence.

They found no way that leaves the definitions alone, and kept the fix. A moved limit fails with an error and can be lifted, whereas a number that both sides draw goes unnoticed.

A third review cut over twice, as a superuser and as an owner, and each time opened the source by the guide's command. Its dump was then as before, and it drew the same numbers as the target.

## Cost

The closed source shows other limits, and an unused sequence shows its first number as drawn. So do its dumps. A whole one is opened by the same command as the source,
but in a dump of single tables or schemas the limits and `CYCLE` must be put back by hand. Stopping and opening each lock all sequences at once, as a dump does, so `max_locks_per_transaction` must allow that. The sequences are stopped by the time of `The import is finished.`, a moment after the target opens.
