# Work that spans many transactions: online builds and restores

**Problem.** A unique index or a foreign key could end valid over a row that broke it, and a restore could stay unseen at a gateway.
**Decision.** A writer that changes a primary key does the build's work for that row. A restore closes the cluster with a marker in the catalog.
**The number.** Without the new rules, the simulator catches a flawed build within its first few seeds. A finished index or key costs writers nothing extra.

Both are jobs of many transactions, and both had an argument for why that was safe which left out what others may do between two of them.

## Builds

The scan takes a new snapshot for each batch, on the argument that a writer looks after any row that it changes. But a writer looked
only after the *indexed values*. A row whose primary key went from ahead of the scan to behind it was seen by nobody.

| option | what it costs |
|---|---|
| Scan at one snapshot, as PostgreSQL does | Storage must keep every version for as long as the build lasts, which on terabytes is hours, and the entries that it writes are stale by then |
| Require each batch's unscanned range to stay unchanged | A table on sale never lets the build finish |
| Every writer checks a moved row against every unvalidated key | No new state, but an old orphan under `NOT VALID` could never move, which PostgreSQL allows |
| **A writer checks a moved row while a build is under way** | One more state of a foreign key, and `VALIDATE CONSTRAINT` commits before it scans |

These were weighed by argument: only the last was built. Its price is that the mover of a flawed row gets the error too, as it does
during PostgreSQL's `CREATE INDEX CONCURRENTLY`. If a gateway dies while validating, that lasts until the validation's lease is reclaimed.
A `CHECK` needed nothing, since every update tests the whole row, and nor did a plain index, whose entries hold the primary key.

Asking what else may happen between two batches gave the rest.

- **A rewrite of the table ended the build as a success**, because a rewrite fills every index. It checks no foreign key, though.
  Each batch now reads the catalog afresh, and the scan starts over if the rows have moved.
- **A slow writer left a stale entry.** It saw that its entry belonged to a duplicate and left it alone. The duplicate went, the scan
  put the writer's old value there, and the writer committed without a conflict. That read must now hold until commit.
- Two validations may overlap, and one that fails frees the writers. So each spell of validation has a number, which every batch compares.

A build that another session undid first failed with 55000. The simulator objected that a client is promised no such error, and it was right: nothing
of the statement is left, so it is now 40001.

## Restores

The last step announced a new schema in a transaction that wrote no row, and such a transaction was never sent. Sending it would have mended
the report, and left clients free to read half a table, or to take an id, while the parts were loaded. "Keep clients away" is no defence against a pool's health check.

So the first transaction requires the cluster to be empty and puts a marker where every load of the catalog meets it, and the last removes it.
Each part requires the marker, so an interrupted restore can simply be run again, and a second run can never overwrite what clients did after the first.
A backup refuses a cluster that has the marker, and the emptying of dropped tables waits for it.

## Immutable expressions

A cast of a record to text was called immutable, whatever its fields. To find its relatives, a test now calls every immutable function and cast with an
environment that notices any question, and another offers 1,845 of them to PostgreSQL's `CREATE INDEX`. Nothing else gave a wrong answer. The errors were
the other way: `text || integer` and `age` of two timestamps could not be indexed. `age` of two `timestamptz` stays refused, since it does depend on the zone.
