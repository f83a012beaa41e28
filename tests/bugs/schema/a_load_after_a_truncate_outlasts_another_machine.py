"""S5: With PostgreSQL's READ COMMITTED, a transaction that truncates a table and loads it gets 40001 if a machine that runs both a checker and another gateway dies, although no other transaction uses the table.

Seen on 31be433a. It committed on 95cb781, which did not notice a writer who had passed the lost lock, and so dropped that one's rows.
Any writer at the dead gateway may have done so, and writers leave no trace. Fix: once the lock is held again, have storage show that
the old rows have not changed since the TRUNCATE.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _machines import *

TABLES = ["calm", "passed"]

with fleet(*THREE[:2], "gateway = 1, " + THREE[2]) as f:
    Session(f[0].url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    rival, loaders = Session(f[2].url, dbname="shop"), {table: Session(f[0].url, dbname="shop") for table in TABLES}
    for table in TABLES:
        rival.must(f"CREATE TABLE {table} (id int PRIMARY KEY, filler text)", f"INSERT INTO {table} VALUES (0)")
    for table, loader in loaders.items():
        loader.must("BEGIN", f"TRUNCATE {table}", f"INSERT INTO {table} SELECT n, repeat('x', 1000) FROM generate_series(1, 50000) n")
    send(signal.SIGKILL, *[process["pid"] for process in f.processes("checker")])
    time.sleep(3)
    assert f.healthy()
    rival.must("INSERT INTO passed VALUES (-1)")
    f[2].kill()
    time.sleep(3)
    answers = [(loader("COMMIT"), loader(f"SELECT count(*) FROM {table}")) for table, loader in loaders.items()]
    expect(answers, [(-1, 50_000), ("40001", 2)], what="each load's COMMIT, and its rows")
