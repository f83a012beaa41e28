"""S4: `scale` with a file whose gateway's machine is misspelt, or not yet started, stops the cluster's only gateway. Nobody can connect until an operator steps in.

`scale` is said to work "while it serves", and it keeps journals, sequencers, routers, storage and a seated checker until their successors run.

Cause: `Step::recount` (crates/operate/ledgerline/src/scale/reconcile.rs) drains the old gateway in the step that adds the new one, and
`Planner::remove_drained` (crates/operate/placement/src/groups.rs) removes it five seconds later, whatever has become of the new one.
Fix: drain gateways only once those that are to stay are ready, or refuse a file with a machine that does not answer.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    f[0].roles = f[0].roles.replace("gateway = 1, ", "")
    f.machines.append(Machine(f, 4, "gateway = 1"))
    f.write_file()
    with contextlib.suppress(subprocess.TimeoutExpired):
        f[0].do("scale", "--file", f.file, timeout=20)
    expect(answer_at(f[0].url, "SELECT 1"), 1, what="the only gateway that has ever run")
