"""S4: After `demote`, `backup --stop` and `demote --undo`, just as documented, the primary takes commits for a few seconds and then
seals itself again, so that every commit fails with 25006 until an operator steps in.

The `backup --follow` of the stopped backup is still waiting out its `--interval`. When it wakes, it meets the seal and seals the
cluster, although that backup has been stopped. It takes any second slot, here that of a daily backup, which keeps the log readable.

Promise: D357 (docs/regions.md, A planned switch).
Cause: `follow` in crates/operate/backup/src/follow.rs sets `Standing::Sealed` without asking whether its slot still exists. It
notices a `--stop` only every 15 s, in `advance_slot`.
Seen: 3 of 3.
Control: with CONTROL=1 that command is killed before the undo, which the document does not ask for.
"""
# Expected to fail until its bug is fixed.
import os
import time

from _follow import following
from rig import Session, cluster, expect

INTERVAL = 5

with cluster() as c:
    session, standbys = Session(c.url), c.folder.parent / "standby"
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    with following(c, c.folder.parent / "daily"), following(c, standbys, f"--interval={INTERVAL}") as command:
        c.do("demote", "--to", standbys).check_returncode()
        if os.environ.get("CONTROL"):
            command.kill()
        c.do("backup", "--stop", "--to", standbys).check_returncode()
        c.do("demote", "--undo").check_returncode()
        time.sleep(1)
        for order in range(2 * INTERVAL):
            expect(session(f"INSERT INTO orders VALUES ({order})"), 1, what=f"an insert {order + 1} s after the undo")
            time.sleep(1)
