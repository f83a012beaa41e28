"""S5: An interrupted backup neither goes on nor starts over, if all stores have restarted since and one has been rebuilt. The cluster is healthy.

The same command says nothing for two minutes, and fails with "timed out waiting for storage". So does the next run, until the
old snapshot is five minutes old. A `--follow` whose full copy is under way stands still in the same way.

Promise: D72 and D600, and docs/backup.md: if "the cluster has dropped its snapshot", "the same command says so, and starts over".

Cause (read, and shown by the control): a restarted store calls a snapshot from before its last flush too old. A rebuilt one, which has
never held it, answers `Elsewhere` for the whole retention (`refuse` in crates/commit/storage/src/reader.rs). A read ends with
`SnapshotTooOld` only if all replicas say so. So `is_readable` in crates/operate/backup/src/take.rs gets no answer.

Fix: have a store call a snapshot too old if it has held those keys only since a later epoch.

Showed in 3 of 3 runs, and in 1 of 1 on 0.4.1. CONTROL=1 rebuilds no store.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _machines import *

LOGS = "journal = 1, sequencer = 1"

with fleet(f"gateway = 1, checker = 1, router = 1, {LOGS}", f"checker = 1, router = 1, {LOGS}", LOGS, *["storage = 1"] * 3) as f:
    one, archive, stores = Session(f[0].url), f.folder / "archive", f.machines[3:]
    one.must("CREATE TABLE seats AS SELECT n AS id, 0 AS sold FROM generate_series(1, 20000) n")
    backup = subprocess.Popen([BINARY, "backup", "--dir", f[0].folder, "--to", archive, "--threads=1"])
    while len(list(archive.glob("*/*.index"))) < 20:
        assert backup.poll() is None, "the backup has ended too soon"
    backup.kill()
    backup.wait()
    assert not (archive / "manifest.json").exists()
    one.must("UPDATE seats SET sold = 1")
    # By then each store has flushed.
    time.sleep(26)
    for store in stores:
        store.signal(signal.SIGKILL)
    for store in stores:
        store.kill()
        store.start()
    time.sleep(2)
    assert f.healthy()
    if not os.environ.get("CONTROL"):
        stores[0].wipe()
        stores[0].start()
        time.sleep(2)
        assert f.healthy()
    again = f[0].do("backup", "--to", archive)
    print(again.stdout, again.stderr)
    expect(again.returncode, 0, what="the exit status of the same command")
