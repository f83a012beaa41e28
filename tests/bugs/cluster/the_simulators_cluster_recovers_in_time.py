"""S5: In a simulated storm of faults with bulk loads and slow flushes, the loads are not done in time (K18, seed 243). No commit is lost.

Seen on b42cfd46. It breaks D9. journal/earlier-checks.md has the likely cause of each seed.
On 80075b03, seed 911292121 gives no snapshots once a machine is cut off for good, just after disks were lost. Its cause is not known.

A seed goes down another path after any change. So once the code has changed, passing here proves nothing.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from rig import *

SEEDS = [("storm", 43005202), ("storm", 43008241), ("storm", 43017991), ("loads", 238), ("loads", 243), ("storm", 911292121)]

for scenario, seed in SEEDS:
    run = subprocess.run([Path(BINARY).with_name("simulator"), "-s", scenario, str(seed)], capture_output=True, text=True, timeout=250)
    assert "seeds passed" in run.stdout, run.stderr
    if run.returncode != 0:
        raise Bug(f"{scenario}: {run.stdout.split(';')[0]}")
