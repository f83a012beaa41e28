# A real parameter was not read as C reads it

## How it showed

On 1a732625, `autovacuum_vacuum_scale_factor = '0x1p-2'` and `fillfactor = '0x50.0'` were rejected. `'1e-999'`, `'+.8e2'` for an integer, and a number beside a blank from beyond ASCII were kept, so PostgreSQL could not restore the dump.

## Cause

Reals were read, and blanks trimmed, by Rust's rules.

## Fix

Both follow C's (`real` and `is_blank` in `ddl/options.rs`).

## Tests

`tests/stories/prepared_statements/parameters.story::a_real_parameter_is_read_as_postgresql_reads_it`

## Attempts to break it

Its 39 spellings hold on PostgreSQL 15, as do the 27 of the test of integers.
A second review compared over 400 spellings, most of them random, for a real and for an integer. Only `0x1p-1074`, which is too small but exact, is rejected here and not there.
`tests/bugs/queries/the_rarest_whole_rows_and_reals_are_judged_as_in_postgresql.py` shows that, and is expected to fail.

## Cost

None.
