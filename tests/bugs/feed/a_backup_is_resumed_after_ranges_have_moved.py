"""S4: a backup that is run again after ranges have moved neither resumes nor starts afresh: it is silent for two minutes, and fails.

docs/backup.md says that an interrupted backup is resumed by the same command, that a part which dies is simply run again, and that it waits through moves.
The snapshot is only on a range's old replicas. `Lookups::remember` in crates/commit/transaction/src/read/lookups.rs knows those only from the topologies that
its own process has seen, so a new process asks the new ones. They answer "elsewhere" until the snapshot is five minutes old (`Reader::refuse` in
crates/commit/storage/src/reader.rs), so `is_readable` in crates/operate/backup/src/take.rs gets no verdict. After that all the work is thrown away, although part 0
still holds the snapshot. No process has failed. It takes a little over two minutes.

A fix: let a reader ask any storage node that may hold the snapshot, as the reader of the row log does, and say "too old" once all have declined.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 5000)")
    half = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder / "b", "--part=0/2"], stderr=subprocess.PIPE, text=True)
    try:
        any("waits for the others" in line for line in half.stderr)
        c.do("scale", "--subscribers=12").check_returncode()
    finally:
        half.kill()
    again = c.do("backup", "--to", folder / "b", timeout=200)
    if again.returncode:
        raise Bug(f"the backup was run again on a healthy cluster, and ended with: {again.stderr}")
