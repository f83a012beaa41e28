"""S5: a session's advisory lock comes back with a backup. For 15 s the restored cluster refuses the lock, although `pg_locks` shows no holder.

`pg_try_advisory_lock` gives false, so a job that guards itself in this way skips its run. The 15 s begin when the new cluster's epoch reaches
that of the old holder's last heartbeat, unless somebody has asked for the lock before. So they may come long after the restore.

Promises: D62 (`pg_locks`), D70, and docs/sql/advisory-locks.md (a lock is "held by the session").
Cause: `keys_of` (crates/operate/backup/src/take.rs) includes `TableId::ADVISORY_LOCKS`, and `Locks::holder`
(crates/sql/context/src/services/advisory.rs) knows a restored heartbeat only while it lies in the future.
Seen 3 of 3. Control: with CONTROL=1 the lock is given back before the backup.
"""
# Slow set: takes long.
from rig import *

with scratch() as folder:
    with Cluster(folder / "old", gateways=1, journals=1) as old:
        holder = Session(old.url)
        holder.must("SELECT pg_advisory_lock(5)", *["SELECT pg_advisory_unlock(5)"] * bool(os.environ.get("CONTROL")))
        old.do("backup", "--to", folder / "backup").check_returncode()
    ledgerline("restore", "--dir", folder / "new", "--from", folder / "backup", "--gateways=1", "--journals=1", "--subscribers=3", "--checkers=2").check_returncode()
    with Cluster(folder / "new", gateways=None, journals=None, subscribers=None, checkers=None) as new:
        one = Session(new.url)
        print("advisory locks in pg_locks:", one("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
        expect(one("SELECT pg_try_advisory_lock(5)"), True, what="the lock, for the new cluster's only session")
