"""S4: If a machine goes back to the old binary while `upgrade` runs, the command fails but raises the version, and that machine is out until the new binary is back. No commit is lost (K25).

Promise: D144 (`upgrade` changes nothing unless every process can follow).
Cause: the check of every process and the commit of the new version are two steps, and a process that has answered the first is not bound by it.
A machine whose `run` is refused at once, as after any upgrade, is not the bug: here it starts, and its processes are refused or die again and again.
Seen in 3 of 3 runs. LEDGERLINE_0_4_1 names the old binary. It holds with CONTROL=1, where the machine goes back before the command.
"""
# Slow set: takes long, depends on a race.
import _machines
from _machines import *

NEW, OLD = BINARY, os.environ["LEDGERLINE_0_4_1"]


def restart(machine, binary):
    machine.kill()
    _machines.BINARY = binary
    machine.start()


for delay in 0.03, 0.015, 0.06, 0.008, 0.12, 0.022, 0.045:
    with scratch() as folder:
        f = Fleet(folder, THREE, ())
        try:
            for machine in f.machines:
                subprocess.run([OLD, "init", *machine.words()], check=True, capture_output=True)
            for machine in f.machines:
                restart(machine, OLD)
            time.sleep(1)
            assert f.healthy()
            for machine in f.machines:
                restart(machine, NEW)
                time.sleep(1)
                assert f.healthy()
            if os.environ.get("CONTROL"):
                restart(f[2], OLD)
            upgrade = meanwhile(f[0].do, "upgrade", "--rights-reviewed")
            time.sleep(delay)
            restart(f[2], OLD)
            said = upgrade.result().stderr.strip().splitlines()[-1:]
            if not f.healthy(20) and f[2].run.poll() is None and f.status()["cluster_version"] > 9:
                raise Bug(f"the old release was let start, and the version rose all the same: {said}")
        finally:
            for machine in f.machines:
                machine.kill()
