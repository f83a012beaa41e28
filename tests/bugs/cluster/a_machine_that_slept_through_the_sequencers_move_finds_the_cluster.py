"""S4: A machine whose disk names only sequencers that have since been replaced, one of them its own, never finds the cluster again.

A supervisor follows the topology by asking the sequencers that it knows, and asks anybody else only while none of them answers
(`State::start_round` in crates/operate/console/src/monitor.rs). Here its own former replica starts from the old disk and always answers,
with the old topology. So the machine runs processes that have left the cluster, and never starts those that it is now to run.
The runbook says that a disk from an old image does no harm. Count only a replica that has a leader, or now and then ask some other node.

Its very first question goes to one random node, which saves it if that node is up. So here it starts a second before the others.
"""
# Slow set: takes long.
from rig import *
from _machines import *

SERVERS = [roles.replace(" sequencer = 1,", "") for roles in THREE]
with fleet(*SERVERS, *["sequencer = 1"] * 3) as f:
    sleeper = f[3]
    sleeper.kill()
    shutil.copytree(sleeper.folder, f.folder / "image")
    sleeper.start()
    assert f.healthy()
    for machine, roles in zip(f.machines, [*THREE, "gateway = 1", None, None]):
        machine.roles = roles
    f.write_file()
    f[0].do("scale", "--file", f.file, timeout=60).check_returncode()
    time.sleep(1)

    for machine in f.machines:
        machine.kill()
    sleeper.wipe()
    shutil.move(f.folder / "image", sleeper.folder)
    sleeper.start()
    time.sleep(1)
    for machine in f.machines[:3]:
        machine.start()
    if not f.healthy(30):
        raise Bug(f"30 s after all machines were started: {f.status()['problems']}")
