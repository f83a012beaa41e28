"""S1: if the backup's volume is unmounted for a moment, `backup --follow` writes to the bare mount point, and the backup restores no later commit.

Nothing tells the operator: the command prints nothing and goes on, and `status` is healthy and has no warning. Once the volume is
back, the segments of that moment are hidden beneath it. The cluster has been told to let go of their changes, and the same command started anew
goes on after the gap. So a restore of the latest moment fails, unless somebody finds the hidden files.

Promise: D338 (`--follow` goes on with no commit lost), D346 (after an unreachable store the same command goes on), D190.

Cause: `Store::put_new` (crates/operate/backup/src/archive.rs) relies on a write failing when the archive is not there. But `LocalFileSystem`
of `object_store` creates every missing directory of a path, the archive's own too. `Follower::copy_stream` (follow.rs) resumes after the last
file that it lists, with no look at whether the segments before it join up.

Seen: 3 of 3. Control: CONTROL=1 makes the volume read-only for the same time. The writes then fail, and all is restored. This needs `unshare`.
"""
# Expected to fail until its bug is fixed.
from rig import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


def shell(*words):
    for _ in range(100):  # It is busy while a file is being written.
        if subprocess.run(words, capture_output=True).returncode == 0:
            return
        time.sleep(0.05)
    raise RuntimeError(f"{words} failed")


with scratch() as folder, Cluster(folder / "cluster", gateways=1) as c:
    volume, point, log = folder / "volume", folder / "backups", folder / "backup.log"
    volume.mkdir(), point.mkdir()
    shell("mount", "--bind", volume, point)
    one, archive = Session(c.url), point / "monday"
    one.must("CREATE TABLE orders (id serial PRIMARY KEY)")

    def sell(seconds):
        for _ in range(10 * seconds):
            one.must("INSERT INTO orders DEFAULT VALUES")
            time.sleep(0.1)

    def follow():
        return subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", archive, "--follow"], stdout=open(log, "a"), stderr=subprocess.STDOUT)

    backup = follow()
    try:
        while "Later commits" not in log.read_text():
            assert backup.poll() is None, log.read_text()
            sell(1)
        away, back = (["mount", "-o", f"remount,bind,{mode}", point] for mode in ("ro", "rw"))
        if not os.environ.get("CONTROL"):
            away, back = ["umount", point], ["mount", "--bind", volume, point]
        shell(*away)
        sell(3)
        shell(*back)
        sell(5)
        print("status:", c.do("status").returncode, c.status()["warnings"])
        # An operator, or systemd, starts the command again.
        backup.kill(), backup.wait()
        backup = follow()
        sell(3)
        time.sleep(4)
    finally:
        backup.kill(), backup.wait()
    print(log.read_text())
    restore = c.do("restore", "--from", archive, "--table", "orders")
    print(restore.stdout, restore.stderr)
    shell("umount", point)
    expect(one("SELECT count(*) FROM orders_restored"), one("SELECT count(*) FROM orders"), what="the orders that the backup restores")
