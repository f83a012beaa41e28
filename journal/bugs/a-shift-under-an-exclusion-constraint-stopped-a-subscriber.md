# A shift under an exclusion constraint stopped a subscriber

## How it showed

One `UPDATE` shifted or swapped bookings under an exclusion constraint. A PostgreSQL subscriber with the same constraint could not apply the first row, and stopped for good.

## Cause

A statement here is checked at its end, and a subscriber checks each row. The change list put a statement's rows in a safe order for unique indexes, but knew nothing of exclusion constraints.

## Fix

A row whose new form clashes with another's old form is now sent after that one. Where no order will do, the statement fails with 23P01 on a published table, as it would in PostgreSQL. On any other table one row is sent as a delete and an insert.

## Tests

`rows_under_an_exclusion_constraint_are_sent_in_an_order_that_keeps_it`, in the session's `replication.rs`, and [the reproduction](../../tests/bugs/feed/a_swap_under_an_exclusion_constraint_stops_no_subscriber.py).
