# Announced rows

**The problem.** After any change of schema, every thread of every gateway read the whole catalog from one range of storage, and each open transaction of an ordinary role asked for its rights again.
With 1,000 tables and 400 threads, one `COMMENT` would have had three stores send some 800 MB.
**The decision.** A commit says which of the catalog's rows it writes. A thread keeps the rows of its newest version, and reads only those again.

## How it works

The list is made at the commit, from the write set, so no statement can forget a row. It travels in the name of a key that the commit touches in every bucket, beside the tables' guards.
An older release takes that key for a plain change of schema, so it needs no cluster version.

A change with no list has every thread read the whole catalog, as before. That is so for a commit of over 64 rows, an older gateway's, a restore, and a wraparound of oids.
The rights to a dropped object are deleted with no change of version at all. So a thread also reads again each row of rights whose object is gone.

| what a bystander waited for | now |
|---|---|
| Its stream, for up to a stride or a round trip. It then took every cut for a second | The router sends a change of schema at once |
| A second snapshot, if its first statement had begun tentatively | It keeps the fresh one that showed the change |
| A snapshot and the new catalog, at its next statement | Nothing, if its pass covers none of the announced objects |
| The whole catalog | One lookup of two or three rows. It still waits for that |

## Options

| option | outcome |
|---|---|
| Gateways subscribe to the catalog's rows | Not built. All threads would follow the first shard, besides their own |
| The rows travel in the announcement | Not built. Each of 256 buckets would have a copy, so a commit would have some 400 KB |
| The author sends the rows to all threads before it commits, and announces their digest | Not built. It would save the last round trip |
| An open transaction compares its catalog with the thread's newest | Built and replaced. It helps only once another session has loaded that catalog |
| Plans outlive a change of other objects | Not built. A plan would have to know each name that it did not find, since a new object may hide an old one |

## Measured

MEASURED

## Not done

- **The author's own work still grows with the catalog.** In a profile of 1,720 statements like those of a dump, a gateway spent 16% in building each new catalog from its rows, and 26% in `publish`.
  The rest is flat: a dozen passes over all objects, of 2 to 7% each. A change also touches 256 keys for each table, which costs the other roles 7 to 25 ms together.
- **`CREATE INDEX CONCURRENTLY` still fails the writers in flight,** at the default level. [Checkouts come first](checkouts-come-first.md#not-done) has a design.
