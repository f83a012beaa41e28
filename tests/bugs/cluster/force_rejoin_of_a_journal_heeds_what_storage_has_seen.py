"""S4: `force-rejoin` of a journal's replicas succeeds, although the stores, routers and gateway that answer have all seen commits that they lack. The machine with those commits is then refused when it comes back.

The operator forces one group at a time, as `status` lists them. The journal is accepted. The sequencer is refused, with "Bring the missing one back".
But that machine has been fenced by then, and the cluster takes no more commits. Storage still has the rows.
It breaks D389, the guard that K4 relies on.

Cause: `ensure_nothing_is_ahead` (crates/operate/ledgerline/src/restart.rs) compares a journal only with the cuts of the sequencer's replicas that answer.
Those share the journal's machines, and are just as old. That other processes are ahead of them is checked only if the sequencer is named too.

Seen in 3 of 3 runs. With CONTROL=1 one command names all the replicas. It is refused, and nothing is lost.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

BACK = "checker = 1, storage = 1"

with fleet(*["journal = 1, sequencer = 1"] * 3, f"gateway = 1, {BACK}", *[f"router = 1, {BACK}"] * 2) as f:
    (lagging, missing, imaged), front = f.machines[:3], f[3]
    session = Session(front.url)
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
    assert session("SELECT count(*) FROM orders") == 50

    missing.kill()
    put_back([imaged])
    start([lagging, imaged])
    time.sleep(3)
    groups = [[it["node"] for it in f.processes(role) if it["state"] == "rejoining"] for role in ("journal", "sequencer")]
    exits = [front.do("force-rejoin", *nodes).returncode for nodes in ([sum(groups, [])] if os.environ.get("CONTROL") else groups)]
    time.sleep(2)
    missing.start()
    if not f.healthy(45):
        raise Bug(f"`force-rejoin` ended with {exits}, and `run` on the machine with the commits with {missing.run.poll()}. "
                  f"A read gets {answer_at(front.url, 'SELECT count(*) FROM orders')!r}. `status` says {f.status()['problems'][0]!r}")
    expect(answer_at(front.url, "SELECT count(*) FROM orders"), 50)
