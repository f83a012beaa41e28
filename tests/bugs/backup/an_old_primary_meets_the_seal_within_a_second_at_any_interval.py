"""S1: With `backup --follow --interval N`, the old primary goes on acknowledging commits for up to N seconds after `promote` has
returned, although its command runs and reaches the backup. Two primaries take commits meanwhile, and those of the old one are lost.

Promise: D356 (a running old primary meets the seal within a second). docs/regions.md says nothing of `--interval`.
Cause: `Follower` in crates/operate/backup/src/follow.rs learns of the seal only when the write of its next segment is refused.
Seen: 3 of 3.
Control: with CONTROL=1 the interval is 1.
"""
# Expected to fail until its bug is fixed.
import os
import time

from _follow import following
from _standby import pair
from rig import Session, expect

with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    with following(p.primary, p.archive, f"--interval={1 if os.environ.get('CONTROL') else 60}"):
        p.start("restore")
        while p.lag() == float("inf"):
            assert p.commands["restore"].poll() is None
        time.sleep(1)
        p.promote().check_returncode()
        time.sleep(5)
        expect(session("INSERT INTO orders VALUES (1)"), "25006", what="an insert at the old primary, 5 s after the promotion")
