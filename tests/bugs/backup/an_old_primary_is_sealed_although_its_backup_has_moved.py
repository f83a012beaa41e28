"""S1: A backup is moved to another folder, and `backup --follow` carries it on there. If that command is not running at `promote`, the old primary goes on acknowledging commits, although it can reach the backup.

Promise: D156, and journal/fencing-an-old-primary.md ("every case in which the news can arrive").
Cause: `Lookout::of` (crates/operate/backup/src/lookout.rs) takes the place from the slot's name, which is where the backup was begun.
A `--follow` at the new place does not record that, and the lookout's failures are not logged. 0.4.0 has no lookout, so it has the bug too.
Seen 3 of 3 times. With CONTROL=1 the commands are restarted in the same way, and the backup stays where it is.
"""
# Slow set: takes long.
from _standby import pair
from rig import *

with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int)")
    for is_moved in False, not os.environ.get("CONTROL"):
        if is_moved:
            p.archive = p.archive.rename(p.folder / "larger-volume")
        p.start("backup")
        p.start("restore")
        session.must("INSERT INTO orders VALUES (0)")
        p.await_standby()
        p.kill("backup")
        p.kill("restore")
    p.promote().check_returncode()
    time.sleep(5)
    expect(session("INSERT INTO orders VALUES (1)") == 1, False, what="whether the old primary acknowledges a commit after the promotion")
