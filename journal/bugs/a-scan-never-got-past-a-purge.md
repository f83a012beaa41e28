# A scan never got past a purge

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** After 12 million rows had been deleted, every count of the one that was left got 40001.

**Cause.** A page could end only at a live row. The first took longer than a read may wait, and each retry began again.

**Fix.** A page in the background first runs with the bound on deleted rows that short reads have. If it meets that, it goes on through only the next megabyte of table files, and may end with no row. Fills of the cache do the same.
RocksDB can tell at which deleted key it gave up, but not through its C interface. So the bound is found by bisecting its estimates of size.

**Tests.** `tests/bugs/storage/a_table_can_be_read_after_a_purge.py`.

**Cost.** One bisection for each page that meets over 128 deleted rows in a run, or a long row.
