"""S1: Started from images of which the journals' are a few seconds later than all others, the cluster drops the commits of those seconds and calls itself healthy, although all three replicas of the journal have them (K2).

It breaks D146: the sequencer has forgotten commits that other processes have seen, and neither `status` nor `verify` says so.

Cause: a journal writes the newest cut that it has seen only with a trim (`Journal::trim`, crates/commit/journal/src/lib.rs). After a cold
start the sequencer voids all entries that its cuts do not cover (`voids_entries`, crates/commit/sequencer/src/leader.rs).

Seen in 3 of 3 runs. With CONTROL=1 all images are of the later moment, and every commit is there.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _machines import *
from _images import *

REST = "checker = 1, sequencer = 1, storage = 1"


def snapshot(machines):
    for machine in machines:
        machine.signal(signal.SIGSTOP)
    time.sleep(0.02)
    take_images(machines)
    for machine in machines:
        machine.signal(signal.SIGCONT)


with fleet(f"gateway = 1, {REST}", *[f"router = 1, {REST}"] * 2, *["journal = 1"] * 3) as f:
    early = [] if os.environ.get("CONTROL") else f.machines[:3]
    session = Session(f[0].url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    time.sleep(3)
    snapshot(early)
    for number in range(30):
        session.must(f"INSERT INTO orders VALUES ({number})")
        time.sleep(0.1)
    snapshot([it for it in f.machines if it not in early])

    cut_power(f)
    put_back(f.machines)
    start(f.machines)
    f.healthy(30)
    time.sleep(5)
    if not f.status()["losses"]:
        assert f.healthy(30)
        count, verdict = answer_at(f[0].url, "SELECT count(*) FROM orders"), f[0].do("verify").returncode
        assert isinstance(count, int), count
        expect(count, 30, what=f"the acknowledged orders, in a healthy cluster whose `verify` ends with {verdict}")
