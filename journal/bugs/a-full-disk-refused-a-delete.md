# A full disk refused a DELETE

Found by a tester of [the fix that caused it](a-load-overran-a-shared-disk.md), a model. No release has the bug.

**How it showed.** Once the disks were down to their reserve, a `DELETE` of 20,000 rows got 40001, if a journal shared them.

**Cause.** The journal's copy of the entry and other stores' unflushed writes counted even for a commit that adds no row. The earlier tests of full disks give each store a disk of its own, so they held.

**Fix.** A commit that adds nothing to a store needs no room there. The journal's copy counts for no more than the commit adds to the stores.

**Cost.** None.

**Test.** `tests/bugs/storage/a_delete_of_many_rows_goes_on_when_the_disks_are_down_to_their_reserve.py`
