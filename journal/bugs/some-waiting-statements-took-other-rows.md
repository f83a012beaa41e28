# Some statements that had waited still took other rows

## How it showed

Under PostgreSQL's READ COMMITTED, a lone update of a counter, a routine's loop, and a routine's statement with effects changed rows that were inserted while they waited.
A statement that was [run again whole](a-second-run-met-new-rows.md), or a cursor, took a row that a rival had made to match, or had moved ahead in the order.

## Cause

The first three started afresh, in a new transaction or with all of the client's statement. In the others, rows were brought up to date before anything had tested or sorted them.

## Fix

- A lone update whose deltas are refused is tried again with locks, and reads as its first run did. One that gives up on its deltas goes back to READ COMMITTED.
- A routine's statement with effects is undone to its own start, keeps its keys, and is run again by itself.
- A loop's query reads again as at first, passes the rows that the loop has had, and goes on. A cursor reads again as at first too.
- A changed row must pass each filter, and have the same partner in a join, both as it was found and as it is now. It is sorted as it was found (`execute/as_found.rs`).
- An `ORDER BY` outside a locking subquery sorts the rows as they are once locked, so no index stands in for it.

## Tests

`waits/rechecked_rows::the_last_shapes_of_waiting_statement_keep_to_their_rows` in `tests/stories`. In `crates/sql/session/tests/lock_holders.rs`: `a_rivals_change_neither_makes_a_row_match_nor_moves_it_in_the_order` and the four that follow it.
[Anti-joins](a-waiting-statement-saw-its-rivals-other-rows.md) and [loops with a volatile condition](a-loop-did-not-test-a-changed-row-again.md) were mended later.

## Attempts to break it

A second review compared about 45 waiting statements of routines with PostgreSQL, whose triggers or conditions wrote, drew numbers, made settings, raised notices or took advisory locks. Nothing was lost or done twice.
Of 55 job queues and other locks under `LIMIT`, 53 locked as many rows as PostgreSQL's. The other two sort by the key outside the subquery, and locked fewer. [That is fixed](a-sort-by-key-locked-too-few-rows.md).
A subquery in `SET`, and a lone counter whose row was deleted and inserted again, differed [until later](a-waiting-statement-saw-its-rivals-other-rows.md).
Of PostgreSQL's isolation specs 27 gave the same output. The 28th, `nowait-3`, now and then shows a `NOWAIT` as waiting before its error on a busy machine, as it does on 18dfe327.

## Cost

As in PostgreSQL, a `LIMIT` after such an `ORDER BY` no longer keeps rows from being locked, at any level. The rest is at READ COMMITTED only. A lone update of a counter locks its rows after a conflict. Before a routine's write that has triggers or other effects, its callers' changes are written. A cursor that locks keeps its snapshot readable.
