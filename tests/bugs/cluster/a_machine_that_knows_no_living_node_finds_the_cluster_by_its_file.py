"""S4: a machine whose directory names only nodes that have since been replaced never finds the cluster, though its cluster file names the right machines. `scale` waits for it for ever.

Here a gateway's machine is taken out, the cluster moves to new machines, and the machine is added again as the runbook says. `run` neither joins nor ends.
It first showed with an old image of one machine of four, after `scale` had exchanged roles among the others, which kept their names. No commit is lost.

Promise: D385 (a machine joins with `run` alone), D3, D11; docs/runbook.md ("One machine's disk from an old image does no harm").
Cause: `take_directory` (crates/operate/ledgerline/src/machine.rs) goes by the file only if the directory has no topology. `Monitor` asks only the
nodes of the old one, and a new node at the same address refuses it. `scale` invites only a machine that has no topology.
Seen 3 of 3 times. 0.4.0 has it too. With CONTROL=1 the directory is emptied first.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, "gateway = 1", None, None, None) as f:
    old, returner, new = f.machines[:3], f[3], f.machines[4:]
    Session(f[0].url).must("CREATE TABLE orders AS SELECT 1 AS id")
    returner.kill()
    for machine, roles in zip(f.machines, [None] * 4 + [*THREE]):
        machine.roles = roles
    f.write_file()
    for machine in new:
        machine.start()
    old[0].do("scale", "--file", f.file, timeout=120).check_returncode()
    for machine in old:
        machine.kill()
    assert f.healthy()

    if os.environ.get("CONTROL"):
        returner.wipe()
    returner.roles = "gateway = 1"
    f.write_file()
    returner.start()
    try:
        new[0].do("scale", "--file", f.file, timeout=90).check_returncode()
    except subprocess.TimeoutExpired as late:
        raise Bug(f"`scale` has not ended {late.stderr.decode().splitlines()[-1]}")
    expect(answer_at(returner.url, "TABLE orders"), 1)
