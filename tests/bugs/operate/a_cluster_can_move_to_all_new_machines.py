"""S4: Moving a cluster to three new machines by the runbook's "Grow and shrink" never ends, and the new machines advise `init`, which makes a second, empty cluster.

The file's lines are replaced, `run` is started on each new machine with the new file, and `scale` is given it. `scale` marks every old process as draining, and waits for ever.

Cause: `machine::join` (crates/operate/ledgerline/src/machine.rs) looks for the cluster only on the machines of its file, none of which is in the cluster yet, and
nobody tells a new machine of the topology. `init`'s guard asks the same machines, so it passes there. Both also try only a machine's first three ports.
Fix: have `scale` hand the topology to the new machines' supervisors, or refuse a file that keeps no machine of the cluster.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    Session(f[0].url).must("CREATE TABLE orders AS SELECT generate_series(1, 100)")
    for machine in f.machines:
        machine.roles = None
    f.machines += [Machine(f, number, roles) for number, roles in enumerate(THREE, 4)]
    f.write_file()
    for machine in f.machines[3:]:
        machine.start()
    try:
        has_moved = f[0].do("scale", "--file", f.file, timeout=120).returncode == 0
    except subprocess.TimeoutExpired:
        raise Bug(f"`scale` has not ended in two minutes, and a new machine says: {f[3].log.read_text()[-100:]}")
    expect(answer_at(f[3 if has_moved else 0].url, "SELECT count(*) FROM orders"), 100)
