"""S5: A transaction loses its lock on a table with the checkers, a rival takes a conflicting lock there and commits, and the rival's gateway dies. Both commit.

Seen on bf32a26a, where storage's log of changes spoke for the dead gateway. That log knows of no shared lock, nor of a commit that wrote nothing.
"""
# Slow set: takes long.
from concurrent.futures import ThreadPoolExecutor

from _machines import *

HOLDS = ["TRUNCATE {t}, {t}_child", "ALTER TABLE {t} ADD n int"]
ELSEWHERE = "INSERT INTO elsewhere DEFAULT VALUES"
LOCKS = ["SELECT FROM {t} FOR " + strength for strength in ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]]
LOCKS += ["LOCK {t} IN " + mode + " MODE" for mode in ["ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE"]]
DEEDS = [[lock, *write] for lock in LOCKS for write in [[], [ELSEWHERE]]] + [["INSERT INTO {t}_child VALUES (0)"]]
CASES = {f"t{number}": case for number, case in enumerate((hold, deed) for hold in HOLDS for deed in DEEDS)}

with fleet(*THREE[:2], "gateway = 1, " + THREE[2]) as f:
    Session(f[0].url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    rival, holders = Session(f[2].url, dbname="shop"), {t: Session(f[0].url, dbname="shop") for t in CASES}
    rival.must("CREATE TABLE elsewhere (id serial PRIMARY KEY)", ELSEWHERE)
    for t in CASES:
        rival.must(f"CREATE TABLE {t} (id int PRIMARY KEY)", f"INSERT INTO {t} VALUES (0)", f"CREATE TABLE {t}_child (id int REFERENCES {t})")
    for t, (hold, _) in CASES.items():
        holders[t].must("BEGIN", hold.format(t=t))
    send(signal.SIGKILL, *[process["pid"] for process in f.processes("checker")])
    time.sleep(3)
    assert f.healthy()
    for t, (_, deed) in CASES.items():
        rival.must("BEGIN", *[statement.format(t=t) for statement in deed], "COMMIT")
    f[2].kill()
    time.sleep(3)
    with ThreadPoolExecutor(len(CASES)) as pool:
        answers = pool.map(lambda holder: holder("COMMIT"), holders.values())
    expect_all(*[(f"the COMMIT of {hold}, past {deed}", answer, "40001") for (hold, deed), answer in zip(CASES.values(), answers)])
