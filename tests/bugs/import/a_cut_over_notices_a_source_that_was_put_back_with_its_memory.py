"""S1: `--cut-over --no-compare` opens a target with lost rows, and without new ones, if the source was put back with its memory and has since written more than it lost.

Such a source still reports the time at which it had started. No virtual machine is at hand, so the source is put back from a copy of its disk, and the import is told that it has not restarted.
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
    while_stopped(data, "sh", "-c", 'rm -r "$0" && mv "$0.copy" "$0"', data)
    source = Session(p.url)
    source.must("INSERT INTO orders VALUES (-1, 'passed over')", "INSERT INTO orders SELECT n, 'later' FROM generate_series(2001, 12000) n")
    wanted = source.rows(ROWS)
    started = source("SELECT extract(epoch FROM pg_postmaster_start_time())::text")
    Session(c.url).must("SET default_transaction_read_only = off", f"UPDATE ledgerline_import.source_start SET started = '{started}'")
    with Import(p.url, c.url) as running:
        expect(running.cut_over("--no-compare"), True, what="the cut-over's success")
        expect(Session(c.url).rows(ROWS), wanted, what="the rows of the opened target")
