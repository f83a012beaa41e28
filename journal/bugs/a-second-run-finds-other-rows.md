# A statement that had waited took rows that came later

## How it showed

At READ COMMITTED a `DELETE` removed rows that were inserted while it waited. An `UPDATE` of a busy queue never ended, at either level.

## Cause

It is run again whole, at a newer snapshot, and nothing bounded that.

## Fix

At READ COMMITTED an `UPDATE` or a `DELETE` of one table leaves out the rows that its last run did not find. A change of a primary key touches a marker of its table, and then every row counts,
since a row that has moved looks new. New rows in 32 runs end the statement with 40001. A join, a subquery or a statement in a routine still took new rows, until [a later fix](a-second-run-met-new-rows.md).

## Tests

`a_statement_that_has_waited_keeps_to_the_rows_that_it_found` and `an_update_of_a_busy_queue_comes_to_an_end` in `crates/sql/session/tests/lock_holders.rs`, and two reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, had the rival move a key by `UPDATE` and by `ON CONFLICT`, and change a row and change it back. These went as in PostgreSQL. A row that is deleted and inserted again
[counted as found](a-row-inserted-again-counts-as-found.md).

## Cost

A round trip in a second run that finds a new row.
