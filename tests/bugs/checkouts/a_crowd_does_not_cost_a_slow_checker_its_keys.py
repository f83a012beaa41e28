"""S4: In the simulator, one crowd in six makes a very slow checker pass for dead. Its successors fare no better, and hundreds of 1,000 commits fail over 5 to 30 s.

Each message takes the checker a millisecond there. It has not been shown on real processes.
Promise: B11 (no storm of aborts).
Cause, a guess: its reports show no movement of its stream for two long turns. See journal/bugs/a-busy-checker-skipped-its-report.md.
"""
# Slow set: takes long.
from rig import *

run = subprocess.run(["cargo", "test", "--release", "--locked", "--package=simulator", "--test=lock_requests", "--", "--include-ignored", "a_crowd_waits_whenever_it_comes"],
                     cwd=Path(__file__).parents[3], capture_output=True, text=True)
assert "running 1 test" in run.stdout, run.stderr
expect(run.returncode, 0, what="the code of the simulator's test")
