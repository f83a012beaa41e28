"""S2: Under PostgreSQL's READ COMMITTED, an `UPDATE` now and then misses a row that rivals are moving between partitions, and reports no rows.

It should change the row, or fail with 40001. With short pauses of checkers, routers and gateways, about one update in a hundred misses it.
"""
# Slow set: takes long, depends on a race.
import random
import signal
import time

from rig import Session, cluster, expect, meanwhile, send

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'",
                        "CREATE TABLE tours (id int, season int, moves int, PRIMARY KEY (id, season)) PARTITION BY LIST (season)",
                        *[f"CREATE TABLE tours_{n} PARTITION OF tours FOR VALUES IN ({n})" for n in range(3)], "INSERT INTO tours VALUES (8, 0, 0)")
    answers, end = set(), time.monotonic() + 40

    def move(url):
        session = Session(url)
        while time.monotonic() < end:
            session("BEGIN")
            answers.add(session("UPDATE tours SET season = (season + 1) %% 3, moves = moves + 1 WHERE id = %s", [8]))
            session("COMMIT")
            time.sleep(random.random() * 0.1)

    movers, processes = [meanwhile(move, url) for url in c.urls * 2], c.pids("checker") + c.pids("router") + c.pids("gateway")
    while time.monotonic() < end:
        paused = random.sample(processes, 2)
        send(signal.SIGSTOP, *paused)
        time.sleep(random.random() * 0.08)
        send(signal.SIGCONT, *paused)
        time.sleep(0.02)
    for mover in movers:
        mover.result()
    expect(answers - {"40001"}, {1}, what="the counts of rows")
