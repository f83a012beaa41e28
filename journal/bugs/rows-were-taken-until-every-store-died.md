# Rows were taken until every store died

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** One client's inserts filled all three disks. The stores then died at every start, so the table could not be dropped.

**Cause.** A store knew when it was down to its reserve, but only placement heard of it. Storage must apply whatever commits.

**Fix.** Placement lists the stores without room in `Topology::full_disks`. A gateway refuses a commit that puts a user's row where most replicas are on that list: 40001, with the machines' names.
Deletions, deltas and SQL's own tables pass, so `DELETE` and `DROP` work. A store without room keeps ten seconds of snapshots, and compacts each flush while it has deleted rows to free.

One full replica of three refuses nothing, since the range can do without it. We did not use the cuts' throttle, which is quicker: it holds deletions back too, and to name machines in it would change every cut and batch.

As first written, a disk of 200 MB was below its reserve from the start, and would have taken no row. So the reserve is two thirds of a disk at most. `status` reports the refusal as a problem.

**What is left.** The news takes about two seconds, so a load that is faster than half the reserve in a second could still overrun it. Large commits now [ask the stores](loads-that-ended-together-overran-the-disks.md).

**Tests.** `tests/bugs/storage/a_load_that_fills_the_stores_can_be_dropped.py`, and the story `rows_are_refused_while_most_replicas_have_full_disks`, with a mutant.

**Cost.** Each attempt of a commit tests whether a list is empty. The topology has a new field, which stays empty until the cluster's version is 9.
