"""S1: Started from old images while the one machine with later data is off, the cluster hides acknowledged commits and acknowledges new ones. When that machine is back, one of the two sets has to be given up (K1).

It breaks D2 and D146.

Cause: `Leader::cut_if_due` (crates/commit/sequencer/src/leader.rs) covers entries once a router of each shard has reported. Routers keep
nothing on disk, and after a cold start no store is waited for.

Seen in 3 of 3 runs. With CONTROL=1 that machine starts with the others, and no commit is taken.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

LOGS = "checker = 1, journal = 1, sequencer = 1"

with fleet(f"gateway = 1, {LOGS}", *[f"{LOGS}, router = 1, storage = 1"] * 2, "storage = 1") as f:
    others, witness = f.machines[:3], f[3]
    Session(f[0].url).must("CREATE TABLE seats (id int PRIMARY KEY, fan text)", "INSERT INTO seats VALUES (1, NULL)")
    cut_power(f)
    take_images(others)
    start(f.machines)
    assert f.healthy()
    sell = "UPDATE seats SET fan = '{}' WHERE id = 1 AND fan IS NULL"
    assert Session(f[0].url)(sell.format("Ann")) == 1
    # Until storage has flushed it.
    time.sleep(25)

    cut_power(f)
    put_back(others)
    start([witness] * bool(os.environ.get("CONTROL")) + others)
    time.sleep(5)
    answers = [answer_at(f[0].url, sell.format("Bob")) for _ in range(2)]
    if 1 in answers:
        if not witness.run:
            witness.start()
        await_named(f, [witness])
        raise Bug(f"the seat that was sold to Ann was sold again to Bob. With all machines up, `status` says {f.status()['losses']}")
