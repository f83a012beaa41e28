"""S1: A full backup that is resumed after its cluster was put back to a copy has some rows of each history, and reports success.

A backup is interrupted. The cluster is put back to a copy that was taken while it was stopped, as the runbook allows, and goes on.
The next `backup --keep 1` finishes the interrupted backup by itself, and deletes the last sound one.
The restored table has part of one UPDATE, which the cluster no longer has, and part of another. No moment was ever like that.
It takes a resumption at about the time that the new history passes the old snapshot's epoch, so a copy that is minutes older than the backup,
or an unlucky timer.

Promise: D70, "a backup is the state at one moment while it ran", with D72 and D595. A continuous backup notices such a cluster (D599).

Cause (read, and shown by the control): `Beginning` in crates/operate/backup/src/format.rs names its snapshot only by the cluster's
id and an epoch. `choose_beginning` in take.rs resumes if `is_readable` finds that epoch, and waits for up to two minutes for an epoch
that is still to come. `keep_to_history` is only for a backup with a slot.

Fix: record the timeline in the beginning, and start afresh if the cluster has had a cold start since, or the epoch is in its future.

Showed in 3 of 3 runs. A plain `backup --to` of 0.4.1 mixes them too, in 1 of 1. CONTROL=1 restarts the cluster without putting it back.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import shutil

from rig import *

ROWS, SEASONS = 20_000, "SELECT season, count(*) FROM seats GROUP BY 1 ORDER BY 1"

with scratch() as folder:
    source, backups = Cluster(folder / "cluster"), folder / "daily"
    with source:
        Session(source.url).must("CREATE TABLE seats (id int PRIMARY KEY, season text)",
                                 f"INSERT INTO seats SELECT n, 'first' FROM generate_series(1, {ROWS}) n")
        source.do("backup", "--to", backups, "--keep", 1).check_returncode()
    sound = set(backups.iterdir())
    shutil.copytree(source.folder, folder / "copy", ignore=lambda place, names: [it for it in names if Path(place, it).is_socket()])

    with source:
        time.sleep(10)
        Session(source.url).must("UPDATE seats SET season = 'given up'")
        backup = subprocess.Popen([BINARY, "backup", "--dir", source.folder, "--to", backups, "--keep=1", "--threads=1"])
        while sum(len(list(it.glob("*/*.index"))) for it in set(backups.iterdir()) - sound) < 40:
            assert backup.poll() is None, "the backup has ended too soon"
        backup.kill()
        backup.wait()
    (interrupted,) = set(backups.iterdir()) - sound
    assert len(list(interrupted.glob("*/*.index"))) < 240, "the backup was interrupted too late"

    if not os.environ.get("CONTROL"):
        shutil.rmtree(source.folder)
        (folder / "copy").rename(source.folder)
    with source:
        Session(source.url).must("UPDATE seats SET season = 'second'")
        resumed = source.do("backup", "--to", backups, "--keep", 1)
        print(resumed.stdout, resumed.stderr)

    ledgerline("restore", "--dir", folder / "restored", "--from", max(it.parent for it in backups.glob("*/manifest.json"))).check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        assert restored.healthy()
        expect(Session(restored.url).rows(SEASONS), *([(it, ROWS)] for it in ("first", "given up", "second")), what="the restored seats")
