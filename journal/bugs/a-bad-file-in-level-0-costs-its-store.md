# A bad file in level 0 costs its store

Found by a model, as what [the repair of files that cannot be opened](a-file-that-could-not-be-opened-cost-its-store.md) had left. **It is open.**

**How it showed.** Three stores each had three flushes that were not yet compacted, and each lost the end of another. All were set aside, and reads got 40001. Nothing was deleted. With only two damaged, the cluster repaired itself.

**Cause.** Every scan needs every file of level 0, and each has a version of the store's bookkeeping.

**What was tried.** We opened such a store leniently, as is done for the other levels. All three were still set aside.

To get past that would not be enough. A repair gives up all keys between a lost file's first and last, since any of them may have had a newer version there. A flush spans nearly all buckets, so all three stores would give up nearly all keys.
They would have to join their files by epoch instead, and replicas do not flush at the same epochs.

**Test.** `storage/three_stores_that_each_cannot_open_another_new_file_repair_each_other.py` is expected to fail.
