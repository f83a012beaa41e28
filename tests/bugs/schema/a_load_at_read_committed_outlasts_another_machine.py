"""S5: With PostgreSQL's READ COMMITTED, a load that has no rival gets 40001 if a machine dies with a checker and another gateway.

Seen on eaac8eb4. The load's lock on its table goes with the checker, and the dead gateway cannot say that none of its clients
has had that lock since. A load must still fail if one has.
"""
# Slow set: takes long.
from _machines import *

TABLES = ["calm", "passed"]

with fleet(*THREE[:2], "gateway = 1, " + THREE[2]) as f:
    Session(f[0].url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    rival, loaders = Session(f[2].url, dbname="shop"), {table: Session(f[0].url, dbname="shop") for table in TABLES}
    for table in TABLES:
        rival.must(f"CREATE TABLE {table} (id int PRIMARY KEY, filler text)")
    for table, loader in loaders.items():
        loader.must("BEGIN")
        with loader.connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("".join(f"{number}\t{'x' * 1000}\n" for number in range(50_000)))
    send(signal.SIGKILL, *[process["pid"] for process in f.processes("checker")])
    time.sleep(3)
    assert f.healthy()
    rival.must("BEGIN", "LOCK passed IN SHARE MODE", "COMMIT")
    f[2].kill()
    time.sleep(3)
    answers = [(loader("COMMIT"), loader(f"SELECT count(*) FROM {table}")) for table, loader in loaders.items()]
    expect(answers, [(-1, 50_000), ("40001", 0)], what="each load's COMMIT, and its rows")
