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

A second review ran other kinds of load through the same faults. `CREATE TABLE AS` and a staged `INSERT … SELECT` committed. Two that had committed on 95cb781 did not:

- An ordinary `INSERT … SELECT` locks its new keys. For those of a large one it now passes over a dead gateway too, since a rival who takes one conflicts with it as with a `COPY`:
  `a_load_by_insert_at_read_committed_outlasts_another_machine.py`.
- A load after a `TRUNCATE` still fails. `a_load_after_a_truncate_outlasts_another_machine.py` shows that, and is expected to fail. [A fix was taken back](a-load-after-a-truncate-failed-with-another-machine.md).

`LOCK TABLE` worked in read-only transactions at every level, and so did `pg_dump`. 32 sessions took one table in `SHARE` mode 3,064 times in five seconds, with no error.

Another review set rivals at the dead gateway against such an `INSERT … SELECT`. They took its primary or unique key by an insert, an upsert or an update, truncated, altered or locked the table,
or locked a row that the transaction had changed before the load, after it, in a trigger or in a function. The load got 40001 each time, and committed beside a rival with another key.

## Cost

`LOCK TABLE` in `SHARE` mode or a stronger one waits for a commit for each table. Traces are a new kind of row, at most 4,096 in a cluster.
Tables whose oids differ by a multiple of that share one, so a lock on one can fail a load of the other that has lost its checker.
