# Clients that retried their deadlocks never committed

## How it showed

Three clients each locked a row and then updated all three. The oldest was never the victim, and never finished.

## Cause

A statement gives back its rows when it is in a cycle that may be of our own making. Each victim's retry then took its row again.

## Fix

Once a statement has seen a real cycle, it keeps its rows.

## Tests

`clients_that_retry_their_deadlocks_make_progress` in `crates/sql/session/tests/lock_holders.rs` and in `tests/bugs/locks`.

## Attempts to break it

A second review tried four and five clients, on rows at several checkers, with `UPDATE`, `DELETE` and `FOR UPDATE`, and at both levels. Somebody finished every three to five seconds.

## Cost

None.
