# What a scheduled backup may delete

**The problem.** `backup --keep` of 0.5.0 could delete every backup and end with 0, in three ways: [two runs at once](bugs/scheduled-backups-deleted-each-other.md), [a link](bugs/a-scheduled-backup-deleted-through-a-link.md), and [a half-deleted backup](bugs/a-half-deleted-backup-was-finished.md).
**The decision.** A run deletes only files that a backup of its cluster has written, only of backups whose snapshot is older than its own, and only once it has found all files of those that it keeps.
**The number.** That takes 256 reads and one listing for each backup that is kept.

| option | verdict |
|---|---|
| A lock on the series' folder | A bucket has none, and a paused run would hold up every later one |
| Order by name, and spare later names | The clock may have gone back |
| Order by the snapshot's epoch | **Kept.** It is one order for all runs, so the newest whole backup is nobody's to delete |
| Read every kept backup in full | It would multiply a night's work by the number that is kept. `restore --check` does that |
| Compare the sizes in a listing with the indexes | **Kept** |
| Delete a member's folder as `rm -r` does | An operator may have put other things there |
| Delete the names that a backup writes, and links | **Kept.** A link holds no data, and would otherwise keep its folder for ever |

**The price.** After a cluster has been put back, the backups of the history that it left may have later epochs. They stay until the cluster has passed those epochs, and are not counted meanwhile.
