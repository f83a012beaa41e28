"""S1: `force-rejoin` accepts a replica whose log has one flipped bit, and the acknowledged commits behind that bit are lost. The machine that still has them is refused when it comes back.

It breaks D105, since no disk is old or empty, and D3. Unlike an old image (K4), this disk can tell: sound records follow the bad one.

Cause: `Segment::replay` (crates/base/consensus/src/log/segments.rs) ends the log at the first bad checksum, as if that were a torn write.
`Group::has_forgotten` (group.rs) knows only of empty and superseded disks, so the replica is listed as rejoining, and not as rebuilding.

Seen in 3 of 3 runs. With CONTROL=1 no bit is flipped, and the same command loses nothing.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import cut_power, start

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"

with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    lagging, missing, damaged = f.machines
    session = Session(missing.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    lagging.kill()
    time.sleep(1)
    log = max(damaged.folder.glob("sequencer-*/*.log"))
    place = len(log.read_bytes().rstrip(b"\0")) - 1
    time.sleep(1)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")
    time.sleep(1)

    cut_power(f)
    if not os.environ.get("CONTROL"):
        contents = bytearray(log.read_bytes())
        contents[place] ^= 1
        log.write_bytes(contents)
    start([lagging, damaged])
    time.sleep(4)
    forced = lagging.do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"])
    time.sleep(5)
    missing.start()
    time.sleep(10)
    count = answer_at(lagging.url, "SELECT count(*) FROM orders")
    assert isinstance(count, int), (count, f.status()["problems"])
    expect(count, 50, what=f"the acknowledged orders, after `force-rejoin` ended with {forced.returncode}, and `run` on their last machine with {missing.run.poll()}")
