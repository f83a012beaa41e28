"""S5: With PostgreSQL's READ COMMITTED, two loads of one table fail with 40001 if a checker is killed, although their keys differ.

Seen on 782cca0b. They share their table's lock, so neither is the other's rival. Nor is a small insert.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    writer, *loaders = [Session(url, dbname="shop") for url in (c.urls[0], *c.urls)]
    writer.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "INSERT INTO t VALUES (-1)", "SELECT pg_sleep(1)")
    for place, loader in enumerate(loaders):
        loader.must("BEGIN")
        with loader.connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{2 * number + place}\t{'x' * 1000}\n" for number in range(50_000)))
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(3)
    assert c.healthy()
    writer.must("INSERT INTO t VALUES (-2)")
    expect(([loader("COMMIT") for loader in loaders], writer("SELECT count(*) FROM t")), ([-1, -1], 100_002), what="the COMMITs, and the rows")
