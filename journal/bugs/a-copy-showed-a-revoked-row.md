# A copy showed a row whose right had been revoked

## How it showed

At a gateway that was paused during a `REVOKE`, one statement copied a row into the role's own table or into a setting, and the next showed the copy. No release had this.

## Cause

The first statement showed no row, so it [went by the lease](../the-revoke-waits.md). By the second, the gateway had heard of the `REVOKE`. That one had only its own rights reviewed, and nothing confirmed the first's.

## Fix

While a write is unconfirmed, any statement that does not itself go by the lease confirms it first. So do `SET CONSTRAINTS`, and a `COMMIT` that fails with an error which may quote a row. A statement that changes a setting counts as showing a row.

## Tests

`no_later_statement_can_show_what_a_write_has_read_by_a_lost_right` in `crates/sql/session/tests/round_trips.rs`.
`tests/bugs/access/a_paused_gateway_shows_no_revoked_row_by_way_of_a_write.py` and `a_paused_gateway_quotes_no_revoked_row_in_a_deferred_check.py`.

## Cost

A later write that calls `set_config` takes a round trip. At such a gateway, a write's count of rows can still depend on rows that its role may no longer read.
