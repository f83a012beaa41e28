# Changes that writers cannot notice

**Problem.** Any difference in a table's definition touched its guards, and under PostgreSQL's READ COMMITTED queued for its strongest lock. A `COMMENT` failed every open writer with 40001.
`CREATE INDEX CONCURRENTLY` stopped all new writers for as long as one old writer stayed open: the reproduction's insert had no answer after 5 s.

**Decision.** A difference that writers cannot notice spares them. A concurrent change that they must notice waits for them outside the lock's queue.
`tests/stories/schema/lock_levels.story` has 41 kinds of change, with the answers of PostgreSQL 15.

## What is spared

The test is on the two definitions, and not on the statement. It copies the harmless fields into the old definition and compares the whole, so a new field counts as noticed until somebody argues otherwise.

| difference | why a writer with the old definition does no harm |
|---|---|
| Comments, storage parameters, an index's name | No write reads them. An error may name the index as it was |
| A constraint becomes validated | The writer enforced it already. It could have committed just before, so the guard proved nothing |
| A plain index becomes ready | The same, since the writer maintains it |

A unique index that becomes ready is not spared. While it is filled, the deleter of a row that has no entry yet locks no key, and its next statement could then use the index and meet that entry.

A spared change touches a second guard, which every other change of that table requires. Without it, a statement whose snapshot has moved on from its catalog might write the older definition back.
No test reaches that, since the locks on names or a load's own comparison of catalogs come first. So it has no mutant.

## A validation at one snapshot

Writers uphold a `NOT VALID` constraint, so if all rows satisfy it at one snapshot, they always will. A `VALIDATE` in a transaction block therefore requires neither the rows nor their parents to stay unchanged.
That fails if the transaction has changed something that writers do not know yet, such as the parents' keys. After any such change, a validation counts as noticed.

A lone `VALIDATE` of a foreign key scans in eight parts, with a new snapshot for each batch. For that, writers must first learn to check the rows that they move.
It now does so only if it finds no open writer, and otherwise scans at one snapshot. A writer that begins in between can still fail. To drop the scan in batches would end that, but it is the only one that rests for clients.

## Concurrent changes

| option | outcome |
|---|---|
| Try the lock without waiting, again and again | Not built. A busy table always has a writer |
| Queue for 100 ms at a time | Not built by itself. Checkouts would pay that for as long as one writer idles |
| Ask the gateways for the open writers, wait for those, and then queue briefly | Chosen. It is the only one that also helps at the default level, which has no locks on tables |
| A guard for each generation of writers | Not built. See below |

The stay in the queue doubles after each failure. Otherwise writers that all pause for a second would keep the change out for ever.

**What remains.** At the default level, the commit that adds or drops the index still fails the transactions that are in flight at that moment.
To spare them, old and new writers must overlap. That takes a guard for each generation, and a state in which writers only delete entries, since an old writer would leave a new writer's entry behind.

Six clients wrote one table without a pause, about 350 transactions a second, in one run of an unoptimised build on four shared cores:

| change | failed by default | failed under PostgreSQL's READ COMMITTED | longest transaction there |
|---|--:|--:|--:|
| A comment, `fillfactor`, an index's name, `VALIDATE` of a check or of a foreign key | 0 | 0 | 40 ms |
| `CREATE INDEX CONCURRENTLY`, twice | 6 and 5 | 0 | 80 ms |
| `REINDEX CONCURRENTLY` | 10 | 0 | 60 ms |
| `DROP INDEX CONCURRENTLY` | 6 | 0 | 60 ms |

## Costs

A checkout does nothing new. A concurrent change asks every gateway at least once, and every 100 ms while it waits. At the default level it now waits for an idle writer, where it used to fail that writer.

## Since then

A validation of a foreign key now [reads a fresh snapshot](bugs/a-validation-missed-a-loaded-orphan.md). So an old orphan cannot move out of its sight: at any one snapshot it is somewhere, and the validation fails.
