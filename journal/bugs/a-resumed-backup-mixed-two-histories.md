# A resumed backup mixed two histories

Found by the tester of the operator's tools, a model. It is in 0.4.1 and 0.5.0. Class S1.

**How it showed.** A backup was interrupted, and its cluster was put back to a copy. The next run finished the backup at the same epoch of the new history. The restored table had half of an update that the cluster no longer had.

**Cause.** A backup named its snapshot by the cluster's id and an epoch. A cluster that starts from old disks uses its epochs again.

**Fix.** The topology keeps its last 64 cold starts, whether or not it has a slot. A backup records the last start before its snapshot in `EPOCH.origin`, and compares it before and after each bucket, since a running copy waits through a restart too.
If it differs, the backup starts over. An ordinary restart adds a start after the snapshot, so the backup still resumes.
To start over after any cold start would have been simpler, but a copy of terabytes would then begin again after each loss of power.

**What is left.** A cluster whose machines are all resumed from images of their memory makes no cold start. The check does not see that, and neither does the cluster.

**Tests.** `backup/a_resumed_backup_does_not_mix_two_histories.py`, and `a_snapshot_is_of_the_histories_that_have_the_same_last_start_before_it` in the crate `backup`.
