# An import showed old rows beside new ones

## How it showed

After a table of the source had been renamed or replaced, the target kept its old rows until the cut-over, beside the new rows of the others. A reader saw half of a transaction.

## Cause

The importer set such a table aside, or did not notice that it was gone, and went on with the others.

## Fix

A table that is renamed is followed by its oid, under whichever name the target has. Before each commit the importer asks the source whether another table has taken a
carried one's name. If so, or if a change cannot be followed for another reason, it commits nothing more until the cut-over is asked for. The target stays at a state that the source had.
A cut-over copies that table again even if another differs, so it leaves a whole state when it is called off for that.
What it shows while it catches up has [a page of its own](a-stale-table-could-be-read.md).

## Tests

`a_cut_over_that_is_called_off_leaves_no_old_rows_beside_new`, `a_table_that_is_set_aside_shows_no_old_rows` and `a_table_that_is_replaced_shows_no_old_rows` in tests/bugs/import.

## Attempts to break it

A second review swapped two tables' names, for one transaction and for good, and moved a table to another schema while a new one briefly had its name. Each cut-over with `--no-compare` ended with equal sides.
A table that the source rewrote [showed its old values](a-stale-table-could-be-read.md) in the same way. That reader added the copy before a calling off.
Another tried that with a replaced and with a rewritten table: two cut-overs were called off, with writes after each, and a third had `--no-compare`.
A session that read the target throughout got the right total or 55000, and the sides ended equal.

## Cost

One more query to the source for each commit in the target. While following is suspended, the source keeps its log, and the cut-over must catch up with that before it stops writes.
