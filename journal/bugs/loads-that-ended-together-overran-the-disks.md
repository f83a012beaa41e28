# Loads that ended together overran the disks

Found by the tester who tried to break the fixes of storage, a model. 0.4.0 has it too.

**How it showed.** Four `COPY`s of 150 MB committed onto disks with 300 MB free, and all stores died again and again.

**Cause.** A commit asked only whether the topology called a disk full. That news takes two seconds, and says nothing of sizes.

**Fix.** A commit that has its lane asks the stores what they have free, less all that they have been sent and not flushed. It is refused if its rows exceed the room on most replicas of a range.
A gateway's thread that has heard of over 4 GiB does not ask again for two seconds, except for a commit of over 16 MiB.

We did not put the room into the topology. It would be just as late there, and the topology would change at every flush.

**What is left.** Commits of under 256 KiB still go by the topology. Rows count uncompressed, so a load may be refused that would have fitted.

**Tests.** `tests/bugs/storage/loads_that_commit_together_do_not_overrun_the_disks.py`, and `a_commit_that_is_larger_than_the_room_is_refused_unless_it_frees_room`, with a mutant.

**Cost.** A snapshot and a round trip to the stores for each commit that asks. The question is new, so it waits for cluster version 9.
