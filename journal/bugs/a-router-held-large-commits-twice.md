# A router held each large commit twice

Found by the tester of limits, a model, on 0.4.0. **A part is still open.**

**How it showed.** Two inserts of 150 MB took routers of 256 MiB to 355 to 674 MB.

**Cause.** Merging copied an epoch's entries into one block. Both commits could arrive at once, and the ring kept the first while the second came.

**Fix.** An epoch of over 8 MiB keeps the long stretches of its entries where they are. The ring forgets a giant that every subscriber has been sent, once the next is arriving. And [huge commits take turns](stores-held-several-huge-commits-at-once.md).

Five runs then peaked at 242 to 246 MB. One took 391 MB, while the machine's load was 111 on 32 cores. We did not trace it. A void attempt or a replay would each hold a second copy.

**What is left.** A router has no disk, and an epoch leaves only whole. So one commit near the limit of 255 MiB cannot fit in 256.
The test's peak is 279 to 282 MiB. Its entry takes about 236, the program's mapped pages 26, and an idle node's heap 5, so no smaller buffers would do. A router would need a disk, or commits a lower limit, which would refuse some that work.

**Tests.** `tests/bugs/limits/a_router_keeps_to_its_memory_beside_large_commits.py` and `sharing_gives_the_same_epoch_as_copying`. `tests/bugs/limits/a_router_keeps_to_its_memory_beside_the_largest_commit.py` is expected to fail.
