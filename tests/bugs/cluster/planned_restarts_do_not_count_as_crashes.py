"""S5: After ten runs of `restart --host` in a row, placement takes that machine's store for dead. It copies the data to a machine that was to have none, and removes the sound store.

It breaks D391 and D388: a store that is back keeps its rows. No fault has happened.

Cause: `Survey::hear_load` (crates/operate/placement/src/survey.rs) counts every new process of a store that follows the last within 30 s.
The supervisor's own count, in `Child::reap` (crates/operate/ledgerline/src/supervisor.rs), leaves out those that were asked to stop.

Seen in 3 of 3 runs. With CONTROL=1 there are six restarts, and the store stays.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*[roles.replace(", storage = 1", "") for roles in THREE], *["storage = 1"] * 3) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    for _ in range(6 if os.environ.get("CONTROL") else 10):
        f[0].do("restart", "--host", f[3].host).check_returncode()
        time.sleep(2)
    time.sleep(15)
    hosts = sorted(it["machine"] for it in f.processes("storage") if it["ranges"])
    expect(hosts, [it.host for it in f.machines[3:]], what="the machines with the data")
