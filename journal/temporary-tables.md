# Temporary tables

**The problem.** Migrations, ORMs and many of PostgreSQL's own test scripts make temporary tables, and we refused them.
**The decision.** They are ordinary tables in a schema that only their session can name, and that is held by the same kind of lease as an unfinished load.
**The number.** No new path for rows: nothing changed in scans, indexes, constraints, savepoints, the checkers or storage. The price is a change of schema for each one that is created or dropped.

## The options

Only the second was built, so this comparison is on paper.

| option | gains | costs |
|---|---|---|
| Rows in the gateway's memory or its temporary files | No round trips, and no replication | A second store with its own indexes, savepoints and limits. A commit that must be atomic across both. A second catalog, whose oids the first does not know |
| **Ordinary tables in a leased schema** | Every feature works at once, at any size | Their rows are replicated. Every gateway reads each change of the catalog. An application that makes one for each request will be slow, and will slow others |

The applications that we know use them in migrations and bulk updates, which are rare. If one makes them for each request, the first option is worth its cost.

## What follows from the lease

A gateway may die, so somebody else must be able to remove the schema without a session. Leases already did that for loads and online builds.
To keep the removal that simple, nothing permanent may depend on a temporary object. PostgreSQL allows a few such links, as from a table to a temporary type, and drops them by cascade.

A session whose gateway was cut off for longer than the lease, which is five minutes, has lost its tables. It gets 55000, and not "relation does not exist", which `IF NOT EXISTS` would quietly mend with an empty table.

Since their rows are committed like any others, a read-only transaction cannot write them, and the change feed and backups have to leave them out.
