"""S1: After `promote`, an old primary that cannot reach the backup goes on acknowledging commits that the new primary never gets.

Promise: D156.
Cause: only the backup tells of a promotion, and no commit waits for a backup. See journal/fencing-an-old-primary.md.
Control: with CONTROL=1 the backup stays where the primary finds it.
"""
# Slow set: takes long.
from _machines import answer_at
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
    promotion = p.promote()
    time.sleep(3)
    if promotion.returncode == 0:
        expect(session("INSERT INTO orders VALUES (1)") == 1, False, what="whether the old primary acknowledges a commit after the promotion")
    else:
        expect_all(("whether the standby lets a client in after a refusal", answer_at(p.standby.url, "SELECT 1") == 1, False),
                   ("whether the refusal names the way around", "--primary-is-down" in promotion.stderr, True),
                   ("an insert at the primary after a refusal", session("INSERT INTO orders VALUES (1)"), 1))
