# A load failed with another machine

## How it showed

With PostgreSQL's READ COMMITTED, six loads of six got 40001 when a machine died that had a checker and another gateway. They had no rival. The check of promises found it.

## Cause

The load's lock on its table went with the checker. It is [regained](a-load-lost-its-tables-lock.md) if every gateway says that nobody has kept writers out since, and a dead one says nothing.

## Fix

A `LOCK TABLE` that keeps writers out commits a *trace*, the present epoch, before its client is answered. A transaction that has only its tables' locks for writers
reads those traces once it has the locks again. It still asks the gateways, but passes over one that is silent or has forgotten.

A change of the table needs no trace. If it has committed, the load fails for that. One that died with its gateway, or was rolled back there, has had no effect, and is not noticed.

An ordinary load whose commit has failed is staged after all, and keeps writers out for that. Its client never hears of that lock, so it does not count here.

Any other transaction that has locked rows or keeps writers out still needs every gateway, since any writer may be its rival.

## Tests

- `tests/bugs/schema/a_load_at_read_committed_outlasts_another_machine.py`
- `a_load_at_read_committed_regains_its_table_without_the_word_of_a_dead_gateway`, in `crates/sql/session/tests/migrations.rs`

## Attempts to break it

None yet.

## Cost

`LOCK TABLE` in `SHARE` mode or a stronger one waits for a commit for each table. Traces are a new kind of row, at most 4,096 in a cluster.
Tables whose oids differ by a multiple of that share one, so a lock on one can fail a load of the other that has lost its checker.
