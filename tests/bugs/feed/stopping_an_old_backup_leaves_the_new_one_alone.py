"""S5: two continuous backups that were begun at the same path share one slot, so ending the old one, as the guide says, ends the new one too.

`begin` in crates/operate/backup/src/take.rs names the slot `backup:PATH`, and `begin_afresh` ignores that `create_slot` found the name taken. It happens when
yesterday's backup is renamed and a new one is begun in its place, or when two machines each keep one at the same local path. `--stop` of one drops
the other's slot, and each follower lets go of changes that the other still needs. The new backup never gets another commit.

A fix: put something unique, such as a random id, into the slot's name, and address the slot by its id.
"""
# Slow set: judges a time.
from rig import *


def follow(c, path):
    process = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", path, "--follow"], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return process, any("Later commits" in line for line in process.stdout)


with cluster() as c, scratch() as folder:
    s = Session(c.url)
    s.must("CREATE TABLE orders (id int PRIMARY KEY)")
    follow(c, folder / "current")[0].kill()
    (folder / "current").rename(folder / "monday")
    follower, has_begun = follow(c, folder / "current")
    try:
        if has_begun:
            c.do("backup", "--to", folder / "monday", "--stop").check_returncode()
            s.must("INSERT INTO orders VALUES (1)")
            time.sleep(5)
            c.do("restore", "--from", folder / "current", "--table", "orders").check_returncode()
            expect(s("SELECT count(*) FROM orders_restored"), 1, what="the orders in the new backup, 5 s after the commit")
    finally:
        follower.kill()
