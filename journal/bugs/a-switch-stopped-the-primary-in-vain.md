# A switch stopped the primary although it could not succeed

Found by the tester of the operator's tools, a model. A model that read the code had suspected `promote`. It is in 0.5.0. Class S4.

**How it showed.** With the backup's disk full, `demote` stopped all commits, and waited without end. `promote` only read from its own cluster before it had the primary stop, so a standby that could not commit left nobody serving.

**Cause.** Each tried only reads before the step that stops the primary.

**Fix.** `demote` first writes a small file to the backup, and `promote` first commits.

**What is left.** A disk that fills after that trial still leaves `demote` waiting, until there is room or the operator runs `demote --undo`.

**Tests.** `backup/a_demote_stops_nothing_while_its_backups_disk_is_full.py` and `backup/a_promotion_of_a_standby_with_full_disks_leaves_the_primary_open.py`.
