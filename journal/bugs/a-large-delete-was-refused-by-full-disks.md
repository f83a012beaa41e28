# A large DELETE was refused by full disks

Found by the tester who tried to break the fixes of storage, a model, before any release had it.

**How it showed.** While the disks were full, a `DELETE` of most of a table of 400 MB failed with "rows can only be read or deleted".

**Cause.** Such a statement stages a copy of the rows that stay, and those were refused as any load's are.

**Fix.** Its batches say that they free room. They pass the topology's list of full disks, and may take half of the reserve, by [the stores' own word](loads-that-ended-together-overran-the-disks.md).

**What is left.** If the rows that stay need more than that, it is still refused. Smaller `DELETE`s work.

**Tests.** `tests/bugs/storage/a_large_delete_works_while_the_disks_are_full.py`, and `a_commit_that_is_larger_than_the_room_is_refused_unless_it_frees_room`.
