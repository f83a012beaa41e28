# One value aborted a gateway, and stopped replication for good

## How it showed

An `oidvector` with a NULL in it could be stored, and printing it panicked. That ended every replication stream and export at that row. As the key of a contended row it was printed for the console, which aborted the whole gateway.

## Cause

The binary form and the cast from an array did not check what the text form cannot say. And the console ran the code of types outside any statement, where a panic ends the process.

## Fix

Both ways in refuse a NULL or a second dimension. Such a value from an old backup is printed as an array. Naming a row outside a statement now contains a panic.

## Tests

`crates/sql/types/tests/hostile_input.rs`, which also tries random binary values of every type. In `tests/bugs/limits`, `a_contended_row_cannot_stop_its_gateway.py` and `one_row_cannot_stop_replication_and_exports.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried array functions, casts, subscripts and JSON. `json_to_record` and its kin still made such a vector, though it no longer
panicked. They refuse it now: `json_makes_no_vector_with_a_null`.

## Cost

None.
