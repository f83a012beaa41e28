# Idle connections kept old catalogs

Found by the tester of limits, a model.

## How it showed

Beside a table of 1,000 partitions and frequent `TRUNCATE`s, each idle connection held 2.5 MB. 350 of them took a gateway past its limit of 512 MB.

## Cause

A session kept the catalog of its last transaction, with all layouts that had been derived from it. One with temporary tables also kept a copy of its own.

## Fix

After a thread has loaded a catalog, the next of its sessions to pause takes from all that are at rest each catalog that the thread no longer caches, and each copy of one. They get the blank catalog that a new session has, and their next transaction loads its own, as ever.
That costs a pass over the thread's sessions for each load. Letting go at every pause was rejected: a session with temporary tables would copy the catalog and plan again for each transaction.

A session with an open transaction or a held cursor is not at rest. It keeps its catalog, which is still charged to nobody: `limits/a_held_cursor_keeps_no_old_catalog.py`.

## Test

`limits/an_idle_connection_keeps_no_old_catalog.py`, which now peaks at 98 MB, and `limits/an_idle_connection_with_a_temporary_table_keeps_no_old_catalog.py`. `limits/an_idle_session_works_on_after_many_changes_of_schema.py` checks that such a session loses nothing.
