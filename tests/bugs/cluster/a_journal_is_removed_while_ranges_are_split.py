"""S4: While placement has something else to do in every round, a drained journal is never removed, and `scale` waits for ever.

This is the simulator's seed 770000352 of `loads`, which is slow but not endless: it fails with "these never become ready: [n7, n8, n9]".
`Placement::plan` (crates/operate/placement/src/node.rs) proposes `remove_closed_journals` only in a round that changes nothing else,
since the sequencer would refuse the whole proposal if it were too early. A steady load that splits a range in each round, or moves
in a large cluster, leave no such round. Meanwhile the closed journal's dead replicas are not replaced either, and one of those keeps
every drained journal and sequencer process in the cluster (`is_needed` in groups.rs). Let the sequencer say when a journal may go, or
have it keep the journal and accept the rest, or give the removal a proposal of its own between rounds.

Ranges are small here, so that 4 MB a second are enough. Without the load, `scale` takes about 15 s.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=2, range_size=1, storage_memory=32) as c:
    a = Session(c.url)
    a.must("CREATE TABLE t (stream int, id int, body bytea, PRIMARY KEY (stream, id))")
    over = threading.Event()

    def load():
        for first in range(0, 40_000, 40):
            if over.wait(0.1):
                return
            rows = [value for id in range(first, first + 40) for value in (id % 3, id, os.urandom(10_000))]
            a("INSERT INTO t VALUES " + ", ".join(["(%s, %s, %b)"] * 40), rows)

    loading = meanwhile(load)
    time.sleep(4)
    scaling = meanwhile(c.do, "scale", "--journals=1")
    began = time.time()
    while not scaling.done() and time.time() - began < 55:
        time.sleep(0.5)
    was_done = scaling.done()
    assert not loading.done(), "the load ended early"
    over.set()
    assert scaling.result(120).returncode == 0, scaling.result().stderr
    if not was_done:
        raise Bug(f"`scale --journals 1` was still waiting after 55 s, and ended {time.time() - began - 55:.0f} s after the load did")
