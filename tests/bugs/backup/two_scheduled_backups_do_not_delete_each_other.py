"""S1: Two overlapping runs of `backup --keep 1` each delete the other's backup. Both end with 0, and no backup is left.

Promise: D414, "`backup --keep` deletes old backups only once the new one is whole, and deletes nothing else", and docs/backup.md,
"it deletes all but the newest". The slower run deletes a backup that is *newer* than its own. With a larger N, one too few is left.

The first run is held up between its manifest and its trimming. Here its output is blocked, as by a stopped terminal or a stalled
journal. A paused process, or a slow listing of a bucket, has the same effect. The second may be a run by hand, or another machine's timer.

Cause (read, and shown by the control): `Series::trim` in crates/operate/backup/src/series.rs begins with `kept = 1` for its own
backup, without looking whether that is still there, and deletes whole backups that sort after it. Neither a directory nor a
bucket makes the listing and the deletions one step.

Fix: never delete a backup whose snapshot's epoch is later than that of the run's own. Order by epoch, and not by name.

Showed in 3 of 3 runs. 0.4.1 has no `--keep`. CONTROL=1 lets the first run end before the second begins.
"""
# Expected to fail until its bug is fixed.
import fcntl

from rig import *


def full_pipe():
    reading, writing = os.pipe()
    os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
    return os.fdopen(reading), writing


with cluster(gateways=1) as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    output, blocked = full_pipe()
    first = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder, "--keep", "1"], stdout=blocked)
    os.close(blocked)
    try:
        give_up = time.monotonic() + 60
        while not list(folder.glob("*/manifest.json")):
            assert time.monotonic() < give_up and first.poll() is None, "the first run made no backup"
            time.sleep(0.1)
        said = output.read() if os.environ.get("CONTROL") else ""
        time.sleep(1)
        second = c.do("backup", "--to", folder, "--keep", 1)
        second.check_returncode()
        print(f"The second run:\n{second.stdout}The first run:\n{(said + output.read()).strip()}\nIt ended with {first.wait(60)}.")
    finally:
        first.kill()
    whole = [it.name for it in folder.iterdir() if ledgerline("restore", "--check", "--from", it).returncode == 0]
    expect(len(whole) >= 1, True, what=f"whether any backup is left, among {sorted(os.listdir(folder))}")
