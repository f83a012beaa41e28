"""S1: `force-rejoin` of the sequencer succeeds, and commits are lost with no alarm, although all three replicas of the journal answer, and have seen the cuts of those commits.

It breaks D389 and D146.

Cause: `ensure_nothing_is_ahead` (crates/operate/ledgerline/src/restart.rs) goes by the epochs in the processes' reports, and a journal's has none,
although it keeps the newest cut that it has seen (`Journal::seen`). Afterwards those cuts count as overridden.

Seen in 3 of 3 runs. With CONTROL=1 the journal's machines also run a checker. The command is then refused, and nothing is lost.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

REST = "gateway = 1, checker = 1, sequencer = 1, storage = 1"
JOURNAL = "journal = 1" + ", checker = 1" * bool(os.environ.get("CONTROL"))

with fleet(REST + ", router = 1", REST + ", router = 1", REST, *[JOURNAL] * 3) as f:
    lagging, missing, imaged = f.machines[:3]
    session = Session(missing.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    time.sleep(3)
    imaged.signal(signal.SIGSTOP)
    time.sleep(0.1)
    take_images([imaged])
    imaged.signal(signal.SIGCONT)
    assert f.healthy()
    lagging.kill()
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")
    time.sleep(3)

    missing.kill()
    put_back([imaged])
    start([lagging, imaged])
    time.sleep(3)
    forced = lagging.do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"])
    time.sleep(3)
    missing.start()
    time.sleep(10)
    count = answer_at(lagging.url, "SELECT count(*) FROM orders")
    assert isinstance(count, int), (count, f.status()["problems"])
    expect(count, 50, what=f"the acknowledged orders, after `force-rejoin` ended with {forced.returncode}, and with the losses {f.status()['losses']}")
