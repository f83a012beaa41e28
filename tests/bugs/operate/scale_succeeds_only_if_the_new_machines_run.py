"""S2: `scale` reports success at once, and `status` says healthy, although a machine that it was to add has never run.

The runbook says that `scale` "returns when the data has moved and every machine runs exactly what the file says". With a misspelt host, a closed port
or a forgotten `run`, the operator is told that storage has been added, as the page on full disks tells them to, and none has.

Cause: `scale::change` (crates/operate/ledgerline/src/scale.rs) finds the `silent` node, but looks at it only while there is another step to propose.
`placement::is_settled` counts only the idle nodes that are up, and `Process::is_spare` keeps the others out of the problems.
Fix: wait, and say for whom, while any node of a listed machine does not answer. Better still, ask every listed machine before anything is changed.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    f.machines.append(Machine(f, 4, "storage = 2"))
    f.write_file()
    try:
        outcome = "success" if f[0].do("scale", "--file", f.file, timeout=20).returncode == 0 else "a refusal"
    except subprocess.TimeoutExpired:
        outcome = "a wait"
    expect(outcome, "a refusal", "a wait", what="`scale` with a machine on which nothing runs")
