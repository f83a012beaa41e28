"""S1: If `promote --primary-is-down` is run while the primary is alive and cannot read the backup, that primary goes on acknowledging commits which the new one never gets. `export --missing-from` recovers them.

Promise: D356. No protocol can prevent that unless the primary also stops whenever its backup is out of reach: see "Why the primary cannot know" in journal/fencing-an-old-primary.md.
CONTROL=1 leaves the backup where the primary finds it.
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
    p.promote("--primary-is-down").check_returncode()
    time.sleep(3)
    expect(session("INSERT INTO orders VALUES (1)") == 1, False, what="whether the old primary acknowledges a commit after the promotion")
