# A hot row made one page of all its versions

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Beside a few hot rows of 6 KB, a transaction that was open across a flush got 40001 for every read of another table.

**Cause.** The history kept all versions of a key in one page, of tens of megabytes. Any lookup of a key just before it read and checksummed all of that.

**Fix.** Versions that outgrow a page get a tree of pages, by stamp. Only its root stands among the other keys.

**Tests.** `tests/bugs/storage/a_report_can_read_beside_a_hot_row.py`.

**Cost.** A read of a hot row's past takes one more page for each level. The file does not outlast the process, so no format changes.
