# A changed view or definer still gave rows

Found by the tester of rights, a model.

## How it showed

An open transaction went on reading through a view that had been dropped or narrowed, or a function that was no longer a definer's.

## Cause

Only grants, policies and a view's options were compared between the snapshot's catalog and the newest.
Writes through such a view had already stopped, for another reason: since the fix for updates that were lost through a replaced view, a write guards its views (`table_locks::guard_views`).

## Fix

`catalog/src/revocation.rs` derives every loss from two catalogs. Views and definers lend their owners' rights. So any change of what they do or whose they are is a loss, and so is a change of a function that they or a policy use, however indirectly.
A body in quotes counts as using whatever has its name in it. A name that `EXECUTE` puts together is not seen.
The binder fails a statement that uses such an object with 40001, unless its role could undo the change. A lone statement is run again.
At first, 4 of 2,900 reads at PostgreSQL's READ COMMITTED failed beside a view that was replaced in a loop. A client's statement there has a catalog of its own, so it is now exempt.

Failing every transaction that calls any replaced function would have been simpler, but most replacements decide no rights.

The mutant for a policy's function survived at first, because the test's table also had a view. The policy now has a table of its own.

## Tests

`tests/stories/privileges/revokes_in_open_transactions.story::a_function_that_is_no_longer_a_definers_gives_no_more_rows`, `tests/bugs/access/whatever_takes_a_right_away_stops_an_open_transactions_reads.py`, and `whatever_takes_a_right_away_reaches_an_open_transaction` in `crates/sql/session/tests/roles.rs`.

## Cost

A view that is widened cannot be told from one that is narrowed, so both fail other roles' open transactions that read it. Such a change waits for the gateways, as a `REVOKE` does.
