"""S1: if a continuous backup is renamed while `--follow` runs, every later commit goes to a folder that nothing can restore, and nobody is told.

The command makes the old path anew, stores segments there, and tells the cluster to let go of their changes. It prints nothing, `status` has
no warning, and `restore --check` of the renamed backup says that nothing is missing. The old path has no manifest, so it is no backup.
Once the slot has moved on, `--follow` at the new path cannot fill the gap either.

Promises: D341 ("A backup may be moved or renamed"; docs/backup.md does not ask to stop `--follow` first), D338.
Cause: `Store::put_new` (crates/operate/backup/src/archive.rs) creates missing directories, and `Follower::store_segments` (follow.rs) never
looks whether the archive still has its beginning. It is the cause of a_continuous_backup_outlasts_its_volume_being_away.py, with no fault.
Whether the first command ends or waits is not judged, only that the backup can go on at its new path.
Seen 2 of 2. Control: with CONTROL=1 `--follow` is ended before the rename.
"""
# Slow set: takes long.
from rig import *

with scratch() as folder, Cluster(folder / "cluster", gateways=1, journals=1) as c:
    one, log = Session(c.url), folder / "backup.log"
    one.must("CREATE TABLE orders (id serial PRIMARY KEY)")

    def sell(seconds):
        for _ in range(5 * seconds):
            one.must("INSERT INTO orders DEFAULT VALUES")
            time.sleep(0.2)

    def follow(name):
        return subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder / name, "--follow"], stdout=open(log, "a"), stderr=subprocess.STDOUT)

    backup = follow("current")
    try:
        while "Later commits" not in log.read_text():
            assert backup.poll() is None, log.read_text()
            sell(1)
        if os.environ.get("CONTROL"):
            backup.kill(), backup.wait()
        (folder / "current").rename(folder / "monday")
        sell(40)
        print("the command:", backup.poll(), "status:", c.do("status").returncode, c.status()["warnings"])
        for name in ("monday", "current"):
            check = ledgerline("restore", "--check", "--from", folder / name)
            print(check.stdout + check.stderr, end="")
        backup.kill(), backup.wait()
        backup = follow("monday")
        sell(2)
        time.sleep(4)
    finally:
        backup.kill(), backup.wait()
    print(log.read_text())
    c.do("restore", "--from", folder / "monday", "--table", "orders")
    expect(one("SELECT count(*) FROM orders_restored"), one("SELECT count(*) FROM orders"), what="the orders that the backup restores")
