"""S5: in about one simulated storm of faults in 7,000, and one in 120 with bulk loads, the cluster does not recover in time. Once a dead replica of the sequencer is not replaced, and otherwise stores have slow flushes and tiny buffers. No commit is lost.

Seen on b42cfd46. It breaks D9. journal/earlier-checks.md has the likely cause of each seed.

A seed goes down another path after any change. So once the code has changed, passing here proves nothing.
"""
# Slow set: takes long, depends on a race.
from rig import *

SEEDS = [("storm", 43005202), ("storm", 43008241), ("storm", 43017991), ("loads", 238), ("loads", 243)]

for scenario, seed in SEEDS:
    run = subprocess.run([Path(BINARY).with_name("simulator"), "-s", scenario, str(seed)], capture_output=True, text=True, timeout=250)
    assert "seeds passed" in run.stdout, run.stderr
    if run.returncode != 0:
        raise Bug(f"{scenario}: {run.stdout.split(';')[0]}")
