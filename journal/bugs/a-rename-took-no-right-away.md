# A rename took no right from an open transaction

Found by the tester who tried to break the fixes of access, a model.

## How it showed

An open transaction went on reading after a policy's function or a definer's view was swapped by a rename, or after its table was moved to a closed schema.

## Cause

[The comparison of catalogs](a-changed-view-or-definer-still-gave-rows.md) looked at neither names nor schemas, although a body in quotes goes by names.

## Fix

Two more differences count as a `REVOKE`:

- A table, a view or a routine loses its name or its schema's name, and a body in quotes that decides rights mentions it. Its next use fails with 40001.
- An object moves to a schema that some role cannot use. Naming it takes `USAGE` on the new schema too, so that fails with 42501.

Counting every rename would be simpler, but would fail transactions that lose nothing. The cost is that such a commit waits for every gateway, as a `REVOKE` does.

## Test

`privileges/revokes_in_open_transactions::a_rename_that_takes_a_right_away_stops_an_open_transactions_reads`, and `a_change_of_names_stops_only_those_who_lose_by_it` in the session's tests of roles.
