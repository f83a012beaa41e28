"""S4: a dead machine's journal is never rebuilt if the console's port is the next after the nodes' ports, because each successor is given that port.

The cluster file is accepted, since its own processes end just before the console.

Promise: D16 (a machine that stays dead for 30 s has its replicas rebuilt elsewhere), D9.
Cause: `add_on` (crates/operate/placement/src/sites.rs) takes the port after a machine's last, and the topology does not know the other ports.
By reading, `Step::add` (crates/operate/ledgerline/src/scale/reconcile.rs) likewise spares the clients' and the console's port, but not the balancer's.
Seen N times. With CONTROL=1 the console's port is below the nodes'.
"""
# Slow set: takes long.
from rig import *
from _machines import *


class NearPorts(Fleet):
    def write_file(self):
        super().write_file()
        if not os.environ.get("CONTROL"):
            self.file.write_text(self.file.read_text().replace(f"console = {self.port + 1}", f"console = {self.port + 10}"))


with scratch() as folder:
    f = NearPorts(folder, ["gateway = 1, checker = 2, sequencer = 1, storage = 1", *THREE[1:], "journal = 1"], ())
    try:
        if "overlap" not in f[3].init().stderr:
            f.create(f.machines[:3])
            f[3].start()
            assert f.healthy(30)
            time.sleep(3)
            f[3].kill()
            if not f.healthy(120):
                raise Bug(f"two minutes after the death: {f.status()['problems']}. The log ends in {f[0].log.read_text()[-300:]}")
    finally:
        for machine in f.machines:
            machine.kill()
