"""S2: After a `force-rejoin` that lost commits, a storage replica that had applied them is taken back as it is. From then on the same query gives different answers, with no writer.

The runbook admits that commits can be lost there. It does not say that replicas then differ: reads see the lost orders or the later ones, by which replica answers. A count gave 1, 50, and mixtures of the two.
`status` says healthy, unless the sequencer that came back is just then down: it may panic at every start (crates/commit/sequencer/src/history.rs, `History::push`).

Cause: a replica resumes its stream by the number of its last epoch alone (`Storage::subscribe` in crates/commit/storage/src/node.rs), and the numbers are used again.
Neither the router nor the replica compares histories, and nothing but `verify` compares the order digests.
Fix: keep the term or a digest of the cut with the applied epoch, and have a replica whose cut is not the sequencer's stop, or copy its ranges again.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    session = Session(f[1].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    f[0].kill()
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 50)")
    # Until storage has flushed them.
    time.sleep(25)

    f[1].kill()
    f[2].wipe()
    f[0].start()
    f[2].start()
    time.sleep(3)
    f[0].do("force-rejoin", *[it["node"] for it in f.processes() if it["state"] == "rejoining"])
    time.sleep(4)
    answer_at(f[0].url, "INSERT INTO orders VALUES (100)")

    f[1].start()
    f.healthy(35)
    answers = {answer_at(machine.url, "SELECT count(*) FROM orders") for machine in f.machines for _ in range(10)}
    expect(len({it for it in answers if isinstance(it, int)}), 0, 1, what=f"the number of different answers in {answers}")
