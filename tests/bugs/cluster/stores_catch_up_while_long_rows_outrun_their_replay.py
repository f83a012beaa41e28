"""S5: If long rows keep coming faster than the routers can replay them, stores that have fallen behind may, rarely, stay behind, and the cluster is not healthy until the load eases. No commit is lost.

It breaks D9. It was seen only in the simulator, with routers whose memory holds two such epochs. journal/bugs/long-rows-outran-their-replay.md says what was tried.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

words = [Path(BINARY).with_name("simulator"), "0", "-n", "100", "--like", "2251554181", "--failures", "1"]
run = subprocess.run(words, capture_output=True, text=True, timeout=280)
assert "seeds passed" in run.stdout, run.stderr
if run.returncode != 0:
    raise Bug(run.stdout.split(";")[0])
