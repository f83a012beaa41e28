# Scheduled backups deleted each other

Found by the reader of outside services, a model. It is in 0.5.0. Class S1.

**How it showed.** Two runs of `backup --keep 1` overlapped. Each deleted the other's backup, both ended with 0, and none was left.

**Cause.** A run counted its own backup without looking whether it was still there, and deleted every other whole one, newer ones too.

**Fix.** A run orders the backups by their snapshots' epochs, and deletes only those that are older than its own. No two runs can each be older than the other, so no lock is needed, and no run waits for another.
[The rules of a series](../what-a-scheduled-backup-may-delete.md) have the rest.

**Tests.** `backup/two_scheduled_backups_do_not_delete_each_other.py`, and `a_slow_run_deletes_no_newer_backup_whatever_its_name` in the crate `backup`.
