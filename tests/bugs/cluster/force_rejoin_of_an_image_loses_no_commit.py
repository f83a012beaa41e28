"""S1: `force-rejoin` accepts a replica whose disk is an image from since its machine last started, and acknowledged commits are lost. The machine that still has them is refused when it comes back (K4).

It breaks D3: only one disk is old, and every commit was on a disk that survives.

Cause: such an image has the latest incarnation, so `Group::has_forgotten` (crates/base/consensus/src/group.rs) is false.
`ensure_nothing_is_ahead` (crates/operate/ledgerline/src/restart.rs) can ask only processes that run.

Seen in 3 of 3 runs. With CONTROL=1 the machine keeps its own disk, and the same command loses nothing.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"

with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    session = Session(f[1].url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    time.sleep(3)
    f[2].signal(signal.SIGSTOP)
    time.sleep(0.1)
    take_images([f[2]])
    f[2].signal(signal.SIGCONT)
    assert f.healthy()
    f[0].kill()
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")

    cut_power(f)
    if not os.environ.get("CONTROL"):
        put_back([f[2]])
    start([f[0], f[2]])
    time.sleep(4)
    forced = f[0].do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"])
    time.sleep(5)
    f[1].start()
    time.sleep(10)
    count = answer_at(f[0].url, "SELECT count(*) FROM orders")
    assert isinstance(count, int), (count, f.status()["problems"])
    expect(count, 50, what=f"the acknowledged orders, after `force-rejoin` ended with {forced.returncode}, and `run` on their last machine with {f[1].run.poll()}")
