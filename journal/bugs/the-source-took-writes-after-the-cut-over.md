# The source took writes after the cut-over

## How it showed

A driver that says `BEGIN READ WRITE` went on committing to the old database. If the importer's user was no superuser, so did every open session.

## Cause

The source was read-only by a mere default. Sessions were chosen by columns of `pg_stat_activity` that are NULL for another role's.

## Fix

Each carried table and partition gets a trigger that always refuses, and a superuser also stops the creating and altering of tables. Creating the triggers waits for every writer. Sessions are chosen by columns that all may see, and the cut-over is refused while one remains, or while a subscription is enabled. `CONNECT` is not revoked, because libpq would then not try its second host.

## Tests

In `tests/bugs/import`: `no_commit_is_left_behind_by_a_cut_over.py`, `the_source_takes_no_write_after_the_cut_over.py`, `cut_over_by_an_owner_ends_the_applications_sessions.py`, `a_cut_over_leaves_exactly_one_side_open.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried skipped tables, sequences and new tables. A skipped table took writes, and is now closed
too if the user owns it (`a_skipped_table_is_closed_with_its_source.py`). The other two were [closed later](a-closed-source-still-drew-numbers.md).

## Cost

The source keeps a schema `ledgerline_import`, and another command opens it again. The user must own the partitions too.
