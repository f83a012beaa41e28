"""S1: after the source has gone back to a copy of its disk, the importer silently skips the source's new commits, and `--cut-over --no-compare` opens a target without them.

Promises D78, D109, D122. The copy has the import's slot, as a standby does whose slots are kept by its failover manager. The target's position then lies beyond the end
of the source's log. `reach_switch` (crates/operate/import/src/steps.rs) notices only a slot that is ahead of the target, and `source::identity` has no timeline.
PostgreSQL passes over all before the position that is asked for, and `follower.applied() < end` is false at once. So the target has rows of the lost history,
lacks those that the source has acknowledged since, and is said to have "all that the source committed". Without `--no-compare` the cut-over fails, and the import must be abandoned.
It shows every time, on 0.4.0 too. CONTROL=1 only restarts the source. To copy again, to stop or to refuse the cut-over holds.
"""
from _import import Import, while_stopped
from _subscriber import eventually
from rig import *

ROWS = "SELECT note, count(*) FROM orders GROUP BY note ORDER BY note"


with postgres() as p, cluster() as c:
    source = Session(p.url)
    data = source("SHOW data_directory")
    source.must("CREATE TABLE orders (id int PRIMARY KEY, note text)", "INSERT INTO orders VALUES (0, 'first')")
    with Import(p.url, c.url) as running:
        assert running.is_running(), running.said()
        while_stopped(data, "cp", "-a", data, f"{data}.copy")
        Session(p.url).must("INSERT INTO orders SELECT n, 'lost with the disk' FROM generate_series(1, 20000) n")
        assert eventually(lambda: Session(c.url)("SELECT count(*) FROM orders"), 20001) == 20001, running.said()
        while_stopped(data, *["true"] if os.environ.get("CONTROL") else ["sh", "-c", 'rm -r "$0" && mv "$0.copy" "$0"', data])
        source = Session(p.url)
        source.must("INSERT INTO orders VALUES (-1, 'acknowledged afterwards')")
        wanted = source.rows(ROWS)
        time.sleep(2)
        if running.cut_over("--no-compare"):
            expect(Session(c.url).rows(ROWS), wanted, what="the rows of the opened target")
