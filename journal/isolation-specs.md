# PostgreSQL's isolation specs

`scripts/isolation-specs` runs those of PostgreSQL 15 with its own tester, and compares the output byte for byte. This run was on 0.3 with its fixes, which had no partitioned tables.
[The manual](../docs/read-committed.md#what-still-differs-from-postgresql) lists the differences that a user can meet.

Of the 117 in 15.19, 30 give the same output, among them all 26 that did before [the locks were redesigned](../docs/isolation.md#the-rules-of-locks). 44 need something that is refused, mostly partitions. 25 name a stronger level, where ours
[differ by design](../docs/isolation.md) in when and whether they say 40001. `multiple-row-versions` is serializable too, and was left out for its size. The other 17:

| spec | the difference |
|---|---|
| `insert-conflict-do-update-3` | After a wait for a key that a rival is inserting, the whole `INSERT` sees the newer snapshot. PostgreSQL looks again only at the row that it waited for. |
| `alter-table-1`, `alter-table-2`, `alter-table-3`, `create-trigger` | Every change of a table keeps its writers and row lockers out. PostgreSQL has weaker locks for foreign keys and triggers. |
| `deadlock-simple` | The youngest transaction in a deadlock is its victim, whatever `deadlock_timeout` says, and it waits a moment first. |
| `deadlock-soft-2` | PostgreSQL ends such a cycle by reordering a queue. Here one side gets 40P01, which is a [known issue](../README.md#known-issues). |
| `deadlock-soft` | Some runs are the same. In others both sharers in the cycle pass their waiters, where PostgreSQL lets one. The tester then waits for another order, and stalls. |
| `truncate-conflict` | A query takes no lock. |
| `tuplelock-upgrade-no-deadlock` | Queues are fair: a shared lock waits behind an exclusive one that is itself waiting. |
| `lock-update-delete` | A statement that has waited for an advisory lock [sees all that was done under it](../docs/sql/advisory-locks.md). PostgreSQL's returns the row as it was. |
| `merge-join` | It prints plans. |
| `sequence-ddl` | `ALTER SEQUENCE` does not wait for a transaction that has called `nextval`. |
| `vacuum-conflict`, `reindex-schema`, `reindex-concurrently` | `VACUUM`, `ANALYZE` and `REINDEX` take no lock. |
| `timeouts` | `lock_timeout` has the same SQLSTATE, and another message. |

And those 25:

| specs | the difference |
|---|---|
| `index-only-scan`, `predicate-lock-hot-tuple`, `read-write-unique`, `read-write-unique-2`, `simple-write-skew` | Only the words of 40001. |
| `classroom-scheduling`, `partial-index`, `predicate-hash`, `project-manager`, `read-only-anomaly-2`, `referential-integrity`, `ri-trigger`, `serializable-parallel`, `temporal-range-integrity`, `total-cash`, `update-conflict-out` | As many transactions fail, but reads are judged at `COMMIT`, where PostgreSQL may fail an earlier statement. |
| `receipt-report`, `two-ids`, `read-only-anomaly-3` | More fail: any serializable writer whose reads have changed does, even if it is in no cycle. `DEFERRABLE` waits for nobody. |
| `insert-conflict-do-nothing-2`, `read-write-unique-3`, `lock-committed-keyupdate`, `lock-committed-update` | A first statement that has waited runs again at a newer snapshot, where PostgreSQL's fails or returns the old row. |
| `read-write-unique-4` | One duplicate gets 40001 in place of 23505. |
| `deadlock-parallel` | As `deadlock-soft`. |

`deadlock-hard` expects its eighth session to be the victim. Transactions whose first snapshots are the same are equally young, so in a third of its runs another is, and the tester stalls.

The tester sometimes takes a request that is on its way to the checker for a wait, and then a spec differs.
