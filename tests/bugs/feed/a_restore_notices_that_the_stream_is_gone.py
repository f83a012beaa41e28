"""S2: a continuous backup that has lost its newest files of commits, or all of them, passes `restore --check` with "Nothing is missing or damaged".

docs/backup.md says that the restore names a file that is missing. `Snapshot::open` in crates/operate/backup/src/snapshot.rs takes whatever the listing of the stream's
folder gives for the whole stream, and finds only gaps in its middle. So after a partial copy of the backup, a plain `restore` ends with 0 and lacks
every later commit. Only the time in its last line tells.

A fix: keep a small file beside the manifest that says how far the stream has been written, and ask for --until if less is there.
"""
# Slow set: takes long.
import shutil
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    s = Session(c.url)
    s.must("CREATE TABLE orders (id int PRIMARY KEY)")
    follower = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder / "b", "--follow"], stdout=subprocess.PIPE, text=True)
    any("Later commits" in line for line in follower.stdout)
    s.must("INSERT INTO orders VALUES (1)")
    time.sleep(20)
    follower.kill()
    shutil.rmtree(next((folder / "b").glob("*.stream")))
    check = ledgerline("restore", "--check", "--from", folder / "b")
    if check.returncode == 0:
        raise Bug(f"without any of its files of commits: {check.stdout}")
