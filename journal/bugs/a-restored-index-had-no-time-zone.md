# A restored index had no time zone

## How it showed

An index from a backup of 0.3 depends on the time zone, and is written from several. Queries then missed rows, a key stayed taken after its row had gone, and a delete removed another row's entry.

## Cause

0.3 did not record the zone of an index's author, so each writer computed entries under its own. Any zone that a restore chose could disagree with the entries that are there, and change what is a duplicate.

## Fix

Such an index is *unsteady*, and its entries are only hints. No query uses it. A writer removes only an entry that leads to its own row. A key counts as taken
only if the row that it leads to still has that key. A range of times is read by each session, and not by whichever came first on its thread.
`REINDEX` binds the index again under the settings of its session, and it is then like any other.

## Tests

- tests/bugs/stored/a_restored_index_means_the_same_in_every_time_zone.py
- tests/bugs/stored/a_restored_index_agrees_with_its_table_whoever_writes.py

## Attempts to break it

A second review found that writers in two zones [stored duplicates](a-restored-index-admitted-duplicates.md). The two mutants of the write path that this fix moved still make the same changes.

## Cost

Until `REINDEX`, queries do without the index and its writers read more.
