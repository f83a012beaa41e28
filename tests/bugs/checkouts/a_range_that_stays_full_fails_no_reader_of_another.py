"""S5: In the simulator, one range that is offered two thirds more than it can serve gets nearly half of the readers of idle ranges refused as overloaded.

It has not been shown on real processes.
Promise: D61 (under overload new transactions wait), which is about a cluster that is full.
Cause: a full range cuts back the limiters of the whole thread. See journal/bugs/one-full-range-held-everybody-back.md.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

run = subprocess.run(["cargo", "test", "--release", "--locked", "--package=simulator", "--test=congestion", "--", "--include-ignored", "a_range_that_stays_full_fails_no_reader"],
                     cwd=Path(__file__).parents[3], capture_output=True, text=True)
assert "running 1 test" in run.stdout, run.stderr
expect(run.returncode, 0, what="the code of the simulator's test")
