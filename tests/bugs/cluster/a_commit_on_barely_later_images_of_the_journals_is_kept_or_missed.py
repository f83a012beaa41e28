"""S1: If all machines are put back to images, and the journals' are under a second later than the others', the commits of that moment are dropped with no alarm (K2). The cluster serves the earlier moment, whole.

It breaks D146.

Cause: a journal hears of a cut only after the client has, and up to a second later. Until then its disk is just what a loss of power would have left
before the entry was ordered. To tell the two apart, every commit would have to wait for a second sync of its journal. See journal/a-second-history.md.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *
from _images import *

REST = "checker = 1, sequencer = 1, storage = 1"

for _ in range(5):
    with fleet(f"gateway = 1, {REST}", *[f"router = 1, {REST}"] * 2, *["journal = 1"] * 3) as f:
        early, session = f.machines[:3], Session(f[0].url)
        session.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
        time.sleep(3)
        for machine in early:
            machine.signal(signal.SIGSTOP)
        time.sleep(0.02)
        take_images(early)
        for machine in early:
            machine.signal(signal.SIGCONT)
        session.must("INSERT INTO orders VALUES (2)")
        cut_power(f)
        put_back(early)
        start(f.machines)
        if f.healthy(20):
            expect(answer_at(f[0].url, "SELECT count(*) FROM orders"), 2, what="the acknowledged orders, in a healthy cluster")
