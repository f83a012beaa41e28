"""S4: On the chart's first installation, two pods that start a few seconds after the others leave a journal without a leader for good.

Each pod runs `init || true` and then `run`, in parallel, so this takes only a slow image or a slow volume. The plan is the one of docs/kubernetes.md, for eight pods.
`status --wait` never passes, every later stop of a pod waits ten minutes, and if that journal is the only one nothing is ever committed.
By hand it is the same, although `init` says that "`ledgerline run` alone will bring this machine into it".

Cause: `machine::init` (crates/operate/ledgerline/src/machine.rs) refuses once the topology's version is above 0, which it is as soon as the sequencer has seated a checker.
The late replicas then start empty, and `Recovery::has_heard_enough` (crates/base/consensus/src/group/recovery.rs) wants two of three to have a log.
Fix: let the first journals be `founding`, as those that `scale` adds are, or let the sequencer change nothing until every first replica has been heard from.
"""
# Slow set: takes long.
from rig import *
from _machines import *
import re

plan = ledgerline("plan", *[f"tickets-{n}.tickets,cores=4" for n in range(8)], "--gateways=8").stdout
with scratch() as folder:
    f = Fleet(folder, re.findall(r"run = \{ (.*?) \}", plan), ())
    try:
        for pods in (f.machines[:6], f.machines[6:]):
            for pod in pods:
                pod.init()
                pod.start()
            time.sleep(6)
        if not f.healthy(70):
            raise Bug(f"the new cluster is stuck: {f.status()['problems']}")
    finally:
        for pod in f.machines:
            pod.kill()
