"""S2: if the source went back to a copy of its disk, and has since written more than it lost, a following import's target keeps the lost rows, and lacks new ones, until the cut-over.

Promises D78, D132. The importer only warns, since it cannot tell this from a restart that lost nothing. Such a restart must not make it copy again.
It shows every time, on 0.4.0 too.
"""
# Slow set: takes long.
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
    with Import(p.url, c.url) as running:
        Session(p.url).must("INSERT INTO orders SELECT n, 'lost with the disk' FROM generate_series(1, 2000) n")
        assert eventually(lambda: Session(c.url)("SELECT count(*) FROM orders"), 2001) == 2001, running.said()
    while_stopped(data, "true")
    with Import(p.url, c.url) as running:
        Session(p.url).must("DELETE FROM orders WHERE id = 1")
        assert eventually(lambda: Session(c.url)("SELECT count(*) FROM orders"), 2000) == 2000, running.said()
        expect("starts again" in running.said(), False, what="whether it copied again after a restart that lost nothing")
    while_stopped(data, "sh", "-c", 'rm -r "$0" && mv "$0.copy" "$0"', data)
    source = Session(p.url)
    source.must("INSERT INTO orders VALUES (-1, 'passed over')", "INSERT INTO orders SELECT n, 'later' FROM generate_series(2001, 12000) n")
    wanted = source.rows(ROWS)
    with Import(p.url, c.url) as running:
        expect(eventually(lambda: Session(c.url).rows(ROWS), wanted), wanted, what="the rows of the following target")
