"""S5: With PostgreSQL's READ COMMITTED, a large `INSERT … SELECT` that has no rival gets 40001 if a machine dies with a checker and another gateway.

Seen on 31be433a. Unlike a COPY it locks its new keys, and the dead gateway cannot say that none of its clients has had those locks since.
It must still fail if one has kept writers out, or has taken one of its keys.
"""
# Slow set: takes long.
from _machines import *

TABLES = ["calm", "passed", "taken"]

with fleet(*THREE[:2], "gateway = 1, " + THREE[2]) as f:
    Session(f[0].url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    rival, loaders = Session(f[2].url, dbname="shop"), {table: Session(f[0].url, dbname="shop") for table in TABLES}
    for table in TABLES:
        rival.must(f"CREATE TABLE {table} (id int PRIMARY KEY, filler text)")
    for table, loader in loaders.items():
        loader.must("BEGIN", f"INSERT INTO {table} SELECT n, repeat('x', 1000) FROM generate_series(1, 50000) n")
    send(signal.SIGKILL, *[process["pid"] for process in f.processes("checker")])
    time.sleep(3)
    assert f.healthy()
    rival.must("BEGIN", "LOCK passed IN SHARE MODE", "COMMIT", "INSERT INTO taken VALUES (7)")
    f[2].kill()
    time.sleep(3)
    answers = [(loader("COMMIT"), loader(f"SELECT count(*) FROM {table}")) for table, loader in loaders.items()]
    expect(answers, [(-1, 50_000), ("40001", 0), ("40001", 1)], what="each load's COMMIT, and its rows")
