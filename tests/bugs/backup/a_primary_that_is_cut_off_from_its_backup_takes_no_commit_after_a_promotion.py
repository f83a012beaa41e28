"""S1: After `promote`, an old primary that cannot reach the backup goes on acknowledging commits that the new primary never gets.

Promise: D156.
Cause: only the backup tells of a promotion, and no commit waits for a backup. See journal/fencing-an-old-primary.md.
Control: with CONTROL=1 the backup stays where the primary finds it.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _standby import pair
from rig import *

with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    if not os.environ.get("CONTROL"):
        p.archive = p.archive.rename(p.folder / "beyond-the-cut")
    p.promote().check_returncode()
    time.sleep(3)
    expect(session("INSERT INTO orders VALUES (1)") == 1, False, what="whether the old primary acknowledges a commit after the promotion")
