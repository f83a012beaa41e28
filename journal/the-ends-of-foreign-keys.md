# The ends of foreign keys

0.5.0 let a superuser turn foreign keys off, with one flag for a table and one test at the start of `enforce`. Testers found six ways in which more or less was off than in PostgreSQL, and one of them deleted rows.
Now each *end* of a key is on or off, `Context::enforces` alone says which, and the functions that show a key a table's changes ask it. No number decided this.

## Where to ask

| option | verdict |
|---|---|
| Filter the cascaded changes too, as the reproduction suggested | There are four places that add changes, and the rows must stay in the queue of triggers. It could not express one key off and another on |
| Give the executor filtered lists of keys | It reads `foreign_keys` and `references_to` in over twenty places, and a new one would compile |
| Take the keys out of the `Layout` | `session_replication_role` belongs to the session, and a layout is shared |
| **Ask in `seen_by`, from which every check and action gets its rows** | Chosen. A key that is off sees no changes, so nothing after it needs a test |

Locks and the retiring of a removed parent use `stored_moves`, which ignores the switch: in PostgreSQL a deletion locks its row whether or not triggers fire.
Loads have no `Changes`, and ask in their three checks.

## What to store

The flag `ignores_foreign_keys` stays, so a catalog of 0.5.0 means what it did. A table lists the ends that it has gained since, which are on.
A list of the ends that are *off* would have needed the flag to be converted, could not be written before version 11, and would have to be pruned lest a stale entry turn a key off. A stale exception only turns one on.
The exceptions follow from the catalogs before and after each change, so new partitions, `DETACH` and `ADD COLUMN` need no code. Before `ledgerline upgrade`, a change that needs an exception is refused.

## What still differs

- PostgreSQL checks an unchanged key if the row was last written by the same transaction. We do so if the key is not valid, or if the transaction has skipped some key.
  An orphan that *another* transaction has left under a valid key can be updated twice. To find it, every second update of any child would have to read its parents, which checkouts do all the time. The update makes no new orphan.
- `DISABLE TRIGGER ALL` in PostgreSQL also stops the recheck of deferrable unique constraints, and lets duplicates into the index. Ours stay on.
