# A half-deleted backup was finished as a new one

Found by the reader of outside services, a model. It is in 0.5.0. Class S1.

**How it showed.** An old backup had the latest name, since the clock had gone back. The run that deleted it was killed. The next run took it for an interrupted one, gave it a manifest, and deleted the only good backup.

**Cause.** A bucket counted as copied if its index was there, and the last name counted as the last run.

**Fix.** One function, `Store::survey`, says which buckets have their index and all their parts, at the right sizes. A resumed copy, the manifest and the series all ask it. Only the backup with the newest snapshot is resumed.
A mark that says "being deleted" was considered and left out: it needs room on a disk that may be full, and the survey also covers files that were lost in other ways.

**Also mended.** The parent of a new backup's folder is synced. A store that cannot delete several objects by one request now has its old backups deleted too. `restore --check --part` says that it has read one part.

**Tests.** `backup/a_half_deleted_backup_is_not_finished_as_a_new_one.py`, which depends on a race, and `a_backup_that_lacks_a_file_takes_the_place_of_no_other` in the crate `backup`, which does not. The sync has no test.
