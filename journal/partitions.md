# Partitions

## The decision

A partition is an ordinary table with its own storage, and the partitioned table has no rows. So storage, checkers, backups, the standby and the feed needed nothing new,
and to drop a year is to drop a table.

A statement is planned against one shape for the whole family: the parent's columns, and which partition a row is from. The scan then becomes one for each partition, each with its own
choice of index. Rows become a partition's own only where they are written. Partitions are pruned when the plan runs, so one plan serves all parameters.

No statement keeps partitions like their parent. One step does, after every statement, by comparing the catalog before and after.

| option | why not |
|---|---|
| One table, with partitions as ranges of a key | Keys are hashed into buckets, and `ATTACH` would have to copy |
| Expand to `UNION ALL` in the binder | Locks, upserts and `MERGE` need one target |
| Prune while planning | Literals become parameters so that plans can be shared |

A materialized view is a table that remembers its query. A refresh is a rewrite, which already stops no reader, so `CONCURRENTLY` needs no second way.

## What went wrong

The first tests found two faults. `MERGE` did not route the rows that it inserted, and panicked. And a change of a column's type kept only the last partition's rewrite, which the
invariant of `ddl/storage.rs` turned into an error and not into lost rows.

`COPY` did not route its rows either, and panicked. That was on main for half an hour, until the import's tests met it.

A review found a corrupt index. A row that moves passes the `BEFORE INSERT` trigger of its new partition, which may update the row where it still is. The move then deleted the entries of the
row as it had been read. A policy's function could do the same to any update. Both came after the test that a row is unchanged, which is now made again after them.

The review also found lost rows. A foreign key knows its parent's columns by their places, so a partition that has them elsewhere is refused. That was tested only when the partition came, and not
when the key came later, as it does in every dump. Cascades then deleted other rows. Both orders are refused now.
