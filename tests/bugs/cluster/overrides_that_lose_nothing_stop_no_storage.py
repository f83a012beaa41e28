"""S4: After two uses of `force-rejoin` that lose nothing, sound storage might be refused: one that was away for both, one that was emptied, or any after a restart of all machines.

This has never been seen.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL, "gateway = 1, storage = 1") as f:
    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY)")
    f[3].kill()
    for turn in range(2):
        f[2].wipe()
        time.sleep(2)
        f[1].kill()
        f[1].start()
        time.sleep(3)
        f[0].do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"]).check_returncode()
        time.sleep(4)
        expect(answer_at(f[0].url, f"INSERT INTO orders VALUES ({turn})"), 1, what="an insert after the override")
        f[2].start()
        time.sleep(10)
    f[3].start()
    for restarts in range(2):
        assert f.healthy(), f"not healthy after {restarts} restarts"
        expect(f.status()["topology_version"] >> 32, 2, what="the era")
        expect([answer_at(it.url, "SELECT count(*) FROM orders") for it in f.machines], [2] * 4, what="the counts")
        expect([it.run.poll() for it in f.machines], [None] * 4, what="the exit statuses of `run`")
        f[0].do("verify").check_returncode()
        for step in (Machine.kill, Machine.start):
            for machine in f.machines:
                step(machine)
        time.sleep(2)
