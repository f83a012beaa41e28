# A cut-over overlooked whole kinds of object

## How it showed

Found by the tester of clients and connectors, a model. It said nothing of a new rule, parent or aggregate, a redefined collation, a sequence's owner or start, or a unique key that had become the primary one.

## Cause

The comparison read a list of kinds and properties, and whatever was not on it passed. The list had been lengthened before.

## Fix

If the source's dump has changed, the target is dumped too (`catalogs/dumps.rs`). What the source's dump has gained must be in the target's, and what it has lost must not. The list is now one of exemptions: what the importer makes itself, what only tunes PostgreSQL, and the expressions and indexes that the catalogs' comparison has. That one now also reads a key's kind.

## Tests

- `tests/bugs/import/a_cut_over_notices_every_kind_of_object.py`
- `tests/bugs/import/a_cut_over_needs_each_migration_on_both_sides.py`

## Cost

One or two more runs of `pg_dump` before writes are stopped. To dump the target, it must be of version 15 or later.
