"""S4: If the sequencer's leader dies while a follower's sync stalls for over 2 s, the cluster stays down until an operator acts.

Every vote waits for that sync, so the other follower heard nobody and took itself to be out of touch. It then waited for the dead machine,
although both survivors had been running and connected throughout. A replica that hears nobody could ask for an answer that needs no disk.
"""
# Slow set: takes long.
from rig import *
from _machines import *
from _scenes import until

with fleet(*THREE, "gateway = 1") as f:
    Session(f[3].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    leader, stalled, _ = sorted(f.processes("sequencer"), key=lambda it: not it["leader"])
    with hung_disk(stalled["pid"]):
        time.sleep(0.3)
        f.machine_of(leader).kill()
        time.sleep(3)
    written = until(lambda: answer_at(f[3].url, "UPDATE orders SET id = 2"), 1, 20)
    expect(written, 1, what=f"a write once the sync has ended, where `status` says {f.status()['problems'][:1]}")
