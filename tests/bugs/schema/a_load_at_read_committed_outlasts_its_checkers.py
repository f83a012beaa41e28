"""S5: In a database with PostgreSQL's READ COMMITTED, a large load fails with 40001 if a checker is killed, although it has no rival.

Seen on 18dfe327. It breaks D41, and the documents of 95cb781 made no exception for such a database.
The load's lock on its table is lost, and only locks on rows are regained. Fix: regain that one by the same proof.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    session = Session(c.url, dbname="shop")
    session.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "BEGIN")
    with session.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{number}\t{'x' * 1000}\n" for number in range(50_000)))
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(3)
    assert c.healthy()
    expect((session("COMMIT"), session("SELECT count(*) FROM t")), (-1, 50_000), what="the COMMIT, and the rows")
