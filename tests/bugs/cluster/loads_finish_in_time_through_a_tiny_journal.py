"""S5: In the simulator, with a journal of 3 KB and slow flushes, loads are not done 30 s after the last fault (K18). Commits go on, a few each second. As shipped, a journal has 2 GiB.

Cause: a full journal waits for two flushes and a trim. See journal/bugs/loads-crawled-through-a-tiny-journal.md.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

words = [Path(BINARY).with_name("simulator"), "-s", "loads", "0", "-n", "40", "--like", "238", "--failures", "1"]
run = subprocess.run(words, capture_output=True, text=True, timeout=280)
assert "seeds passed" in run.stdout, run.stderr
if run.returncode != 0:
    raise Bug(run.stdout.split(";")[0])
