"""S5: With regions as zones, 70 ms apart, commits stop for over a second when a region is lost or comes back (K28).

It breaks D6 and D152. This shows it in the simulator, whose times are exact. Real processes have had gaps of up to 2.6 s: see journal/losing-a-region.md.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

run = subprocess.run([Path(BINARY).with_name("simulator"), "-s", "lost-region", "0", "-n", "24", "--paths"], capture_output=True, text=True, timeout=250)
assert "24 seeds passed" in run.stdout, run.stdout[-500:]
for line in run.stdout.splitlines():
    if line.startswith("failovers_within_1700_ms_total"):
        raise Bug(f"gaps of 1 to 1.7 s: {' '.join(line.split()[1:])}")
