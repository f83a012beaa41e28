# A restored index admitted duplicates

## How it showed

A unique index from a backup of 0.3 depends on the time zone. A writer in another zone than the earlier ones could store the very value that a row already had.

## Cause

Each writer computed keys in its own zone. It also took a living row's entry for [a left-over one](a-restored-index-had-no-time-zone.md), and removed it.

## Fix

Only the entries tell which zone was meant. So the first writer that adds a key checks that it would have computed the same entries. If so, its commit
records its settings in the index, and every later writer computes keys under those. If not, it fails with 55000, and is told to write from the other zone or to run `REINDEX`.
Deletes, and updates of other columns, need no zone.

## Tests

- tests/bugs/stored/a_restored_index_admits_no_duplicate_from_another_time_zone.py

## Attempts to break it

A second review tried `MERGE`, `COPY`, an upsert, a view, a caught exception, a moved key, a rewrite, `LIKE`, an emptied table, a first write that is rolled back, and two first writers at once in different zones. No duplicate got in.

## Cost

That first write reads the table and the index, and counts as a change of the table's definition. An index whose entries are from several zones takes no key until `REINDEX`.
A rewrite of the table before that first write computes the entries in its own zone. Stored SQL has one more kind of reference.
