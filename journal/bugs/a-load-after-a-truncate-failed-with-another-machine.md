# A load after a TRUNCATE failed with another machine

## How it showed

With PostgreSQL's READ COMMITTED, a transaction that truncated a table and loaded it got 40001 when a machine died that had a checker and another gateway. It had no rival.

## Cause

A `TRUNCATE`, like any change of a table, keeps writers out. That lock went with the checker, and was [regained](a-load-lost-its-tables-lock.md) only on the word of every gateway.
A writer at the dead one might have passed it, and its rows would have gone with the old storage.

## Fix

Each storage node already keeps a log of the keys that each epoch has changed, for peers that were away. Once the lock is held again, and some gateway cannot answer,
storage searches that log for the table's keys, from the transaction's first snapshot to the present. This is no comparison of values: it also finds an insert that was deleted again,
and an update that changed nothing. A replica answers only for the keys that it has followed for all of that time. If none has, the commit fails as before.

The log now also names the rows that a commit has locked `FOR UPDATE`. The gateways that live are still asked, and so are the [traces](a-load-failed-with-another-machine.md) of `LOCK TABLE`.
Locks in the transaction's own new storage no longer count, since nobody else knows it. One that has locked rows which others can see still needs every gateway.

A client of the dead gateway is not noticed if it rolled back, wrote nothing, or only shared locks in the table and wrote elsewhere. None of these changes the table.
To notice them would take a commit for each lock of each writer.

## Tests

- `tests/bugs/schema/a_load_after_a_truncate_outlasts_another_machine.py`
- `storage_shows_whether_a_writer_at_a_dead_gateway_has_passed_a_change_of_its_table`, in `crates/sql/session/tests/migrations.rs`: four kinds of change, each beside eight deeds, with a gateway that is silent or new
- `crates/commit/storage/tests/stories/past_writes.rs`

## Attempts to break it

None yet by a second reader.

## Cost

A new kind of lookup, so the protocol is 13. The change log has one more key for each row that a commit has only locked. The search reads all that each node has logged since the
transaction began, 16,384 keys in a round trip. It is made only after the loss of both a lock and a gateway's word.
