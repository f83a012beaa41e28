# A backup whose snapshot was lost did not start over

Found by the tester who recorded faults, and by the tester of the operator's tools, both models. It is in 0.4.1 and 0.5.0. Class S5.

**How it showed.** The stores restarted in the first half minute of a full copy, and `backup --follow` ended with "snapshot too old". Where only the cold machines had lost the snapshot, the same command failed again and again.

**Cause.** Only the beginning of a run could give a snapshot up, and it asked for one key in each bucket.

**Fix.** The copy itself finds that its snapshot is lost, and the same run takes a new one, up to five times. With `--part`, whichever part finds it chooses the next snapshot for all.

The copy learns of the loss only once every replica calls the snapshot too old. A replica that got its keys after the snapshot used to say "elsewhere" for five minutes, and now says "too old" too.

**Tests.** In `backup`: `a_continuous_backup_outlasts_a_restart_of_the_stores_during_its_copy.py`, `a_backup_whose_snapshot_is_lost_starts_over.py` and `a_backup_starts_over_if_only_the_cold_machines_have_lost_its_snapshot.py`.
