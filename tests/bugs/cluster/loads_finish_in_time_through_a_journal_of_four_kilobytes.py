"""S5: In the simulator, with a journal of 4 KB, loads are not done 30 s after the last fault. Commits go on, a few each second. As shipped, a journal has 2 GiB.

Cause: a full journal carries one budget for each flush. See journal/bugs/loads-crawled-through-a-tiny-journal.md.
A change to any role sends the seed down another path, so that this holds need not mean that the bug is fixed.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

run = subprocess.run([Path(BINARY).with_name("simulator"), "-s", "loads", "286173569"], capture_output=True, text=True, timeout=280)
assert "seeds passed" in run.stdout, run.stderr
if run.returncode != 0:
    assert "the clients of these gateways never finish" in run.stdout, run.stdout
    raise Bug(run.stdout.split(";")[0])
