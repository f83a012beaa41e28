"""S5: when `status` says that the sequencer and a journal have forgotten commits on most of their replicas, the alert `CommitsForgotten` does not fire.

Only `QuorumLost` does, whose page does not begin with "Erase nothing yet".

Promise: D89 (each alert fires when its condition holds); docs/monitoring.md ("The sequencer or a journal has forgotten commits, so the cluster has stopped").
Cause: the rule reads only `sequencer_history_lost`. What `forgetful_majority` (crates/operate/console/src/losses.rs) finds is in no metric.
Seen 3 of 3 times. 0.4.0 has it too. It holds if any metric of the shipped rule is above 0. With CONTROL=1 the two machines keep their disks.
"""
# Slow set: takes long.
import re
import urllib.request

import rig
from rig import *
from _machines import THREE, fleet

rules = (Path(rig.__file__).parents[2] / "deploy/monitoring/alerts.yml").read_text()
names = re.findall(r"ledgerline_\w+", rules.split("LedgerlineCommitsForgotten")[1].split("labels:")[0])

with fleet(*THREE) as f:
    Session(f[0].url).must("CREATE TABLE orders AS SELECT 1 AS id")
    for machine in f.machines[1:]:
        machine.kill() if os.environ.get("CONTROL") else machine.wipe()
    for machine in f.machines[1:]:
        machine.start()
    f.healthy(50)
    losses = f.status()["losses"]
    assert losses or os.environ.get("CONTROL")
    print(*losses, sep="\n")
    page = urllib.request.urlopen(f"http://{f[0].host}:{f.port + 1}/metrics", timeout=20).read().decode()
    fires = any(float(value) for name in names for value in re.findall(rf"^{name}\b.* (\S+)$", page, re.M))
    expect(fires, bool(losses), what="the alert fires")
