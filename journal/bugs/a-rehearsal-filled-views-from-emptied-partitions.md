# A rehearsal filled views from emptied partitions

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. After the source had got a partition, a view that divides by a count stopped the cut-over with 22012. 0.4.0 cut over.

## Cause

To try the new layout, the rehearsal truncated the default partition, and dropped renamed ones with their rows.

## Fix

It moves the rows as the cut-over does, and rolls that back. If that is impossible, the table counts as out of date, as it then does in the cut-over, and its views are not tried. The cost is the time of the move, before writes are stopped.

## Tests

- `tests/bugs/import/a_rehearsal_fills_views_from_the_default_partitions_rows.py`
- `tests/bugs/import/a_rehearsal_fills_views_from_a_renamed_partitions_rows.py`
