# An import kept the old name of a partition

## How it showed

Found by the tester of connectors, a model. After two partitions were renamed, a query of one gave the other's rows.

## Cause

Partitions were rearranged only if the table's fingerprint had changed, and that has no names.

## Fix

The cut-over compares the partitions of every table.

## Tests

- `tests/bugs/import/a_renamed_partition_has_its_name_after_the_cut_over.py`
- `tests/bugs/import/rights_and_partitions_that_change_at_random_are_imported.py`

## Cost

A renamed partition is made anew, with its rows, while writes are stopped. For 170 MB that took 19 s, in one run of a lightly optimised build on three busy cores. An operator who renames it in the target avoids that.
