# A peer vouched from its block cache

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** A damaged store erased itself on the word of a peer whose own file had another bad block. The peer restarted, and those rows were lost. `verify` overlooked that block too.

**Cause.** `fill_cache(false)` keeps a scan from adding to RocksDB's cache, but not from reading it. So the blocks that clients had lately read were never checked.

**Fix.** No option of a read avoids the cache, so the cache is wrapped in one that a thread can switch off for itself. `Walk::checks_files` does that for `verify`, for vouching for rows and for the row log, and for locating damage.
Emptying the cache would have let every `verify` slow a sale. A second, read-only instance of the store would race with compaction.

**What is left.** The files are read through the kernel's page cache. Damage that only the medium has shows once those pages have been evicted.

**Tests.** `tests/bugs/storage/a_peer_vouches_for_its_disk_and_not_for_its_cache.py`, and the story `verifying_finds_damage_to_a_block_that_is_cached`, with a mutant.

**Cost.** Each use of the block cache makes one more virtual call, and each lookup reads a thread-local flag. Reads that the index answers do neither.
