# Changes of schema that leave each other alone

**The problem.** A `CREATE TABLE` anywhere failed every transaction that was waiting for a lock, and all changes of schema queued for one key, which any user could hold.
**The decision.** A transaction notices only the tables that it used. Two changes conflict only through an object's row or a *name*, worked out from the catalog before and after.
**The number.** Of 100 unrelated migrations from four clients, 75 failed, and so did nearly half of the lock waits beside them. Now none does.

## What was wrong

Four shortcuts, each of which treated the schema as one thing.

- A refresh refused to pass any change of schema, because the transaction's catalog would have been out of date.
- A `SERIALIZABLE` transaction that happened to load the catalog had read all of it. One that found it cached had read none of it, and so
  could miss a `TRUNCATE` of a table that it had read. That was write skew, and nobody had reported it.
- Every change wrote the counter of oids, and touched the catalog's own guard.
- The lock on that counter was taken before the statement was looked at. `BEGIN; DROP TABLE IF EXISTS nosuch` held it.

## A snapshot that moves past a change

| option | verdict |
|---|---|
| Keep the old catalog, and fail any later use of a changed table | Safe, but a transaction fails for a change that was over before it first named the table |
| Plan the waiting statement again under the new catalog | Every place that reruns a statement would have to plan, and a half-run cursor cannot |
| The next statement takes the new catalog. The waiting one fails only if it comes to a changed table | **Kept** |

A gateway already streamed one guard of every table, and threw away which table it was. It now keeps that, so neither test costs a message.
A scan or a write records its table before it reads. A commit validates the guards of the tables that it wrote, and those of the tables that it only read
whenever it validates its reads. All of them sit in a bucket that it writes anyway, so it asks no further checker.

The same three calls serve a fresh snapshot for each statement, and a checker that vouches for the guards of a first statement's tables.

## Two changes at once

| option | verdict |
|---|---|
| One lock, taken only at commit, then merge the catalogs and check the result | The merge needs a newer snapshot, which a transaction with a stale read cannot have |
| A change writes the row of whatever it builds on | Two tables in one schema would conflict on the schema |
| A counter of dependants, changed by deltas | Deltas pass each other only when every read is validated |
| Each kind of statement locks what it needs, as in PostgreSQL | One that is forgotten leaves a broken catalog |
| Names, derived from the difference between two catalogs | **Kept** |

A change *alters* the names that appear or disappear, and the name of any relation or type that it reshapes. It *relies on* the names of what its objects
are built on. To rely is to require the name's key and to touch a key of one's own under it. To alter is to touch the name's key and to require the range
under it. That is a reader-writer lock in which either side may commit first, made of things that checkers already do, and nothing is stored. Row locks on the
same keys turn most of these failures into waits, after which the statement is made again on the newer catalog.

Names, rather than oids, cover three cases with one rule: the same name twice, a drop against a dependant, and a newcomer that would shadow a name in
a stored default. Two cases need more. Two edges can close a cycle without sharing a node, so a view relies on all that it reads indirectly, and a new
membership requires the rows of all groups above it.

Three hidden meeting places had to go too.

- **Oids** come in blocks of 256 for each gateway thread. An edit cannot wait in the middle, so it overdraws, and is made again after the reservation. Oids no longer follow the order of creation.
- **Rights** were stored in the role's row, so one user's two `CREATE TABLE`s wrote the same row. They are now stored by object.
- **A new cluster's** roles and schema were stored by its first change. They are now implied until overwritten.

## Who may hold up whom

Locks are taken after rights are checked, and only for what really changes. What a user with no rights can change is her own role's row: her password,
her settings, her default privileges. So only a superuser locks such a row, and she loses at commit. Names that anybody may mention, in a default
or in default privileges, are validated but not locked.

## Measured

Four clients each ran 25 transactions of a query and three changes of a table of their own, while three more took turns at one row. There were two gateways.
The runs alternated, on a machine with a load average near 100, so the counts of failures mean something and the rates do not.

| | migrations that failed, of 100 | waiters that failed | waiters that committed |
|---|---|---|---|
| before (ede6ae3) | 75 / 75 / 75 | 42 / 42 / 41 | 49 / 52 / 49 |
| after | 0 / 0 / 0 | 0 / 0 / 0 | 82 / 111 / 157 |

`scripts/schema-stress` then raced random changes of a few entangled objects for two minutes. Its 248 audits found nothing, and none of 789 unrelated
migrations and 2,436 waiters failed. The simulator catches each of eight planted bugs within 200 seeds.

## What failed

- The first version also locked the rows of new objects. Each rerun drew new oids, so it always had new locks, and looked again for rivals. With a snapshot that
  could not move, that never ended. The simulated on-sale found it with seed 0.
- I removed the rights to a dropped object along with it. But an open transaction compares its rights with the newest ones, and took every `DROP` for a `REVOKE`. They stay, as before.

## What remains

- The rights to dropped objects are kept until their roles are dropped.
- Any change still makes every gateway thread read the whole catalog again, and voids its blocks of sequence values.
- A checker forgets by table, and all guards are one table to it. A transaction so old that a checker has lost even its traces can get "snapshot too old" from an unrelated change.
- Queries of `pg_catalog` and the definitions of views do not count as reads, as in PostgreSQL.
