"""S2: If a journal's machines are put back with their memory while a router lacks their last entries, that router may give its stores other rows for those epochs before the alarm stops the cluster (K3).

It has been shown only in the routers' stories, since no test can put a real process back with its memory.
Cause: a cut names a journal's entries only by position. See journal/bugs/a-lagging-router-hid-a-refilled-journal.md.
"""
# Slow set: takes long.
from rig import *

run = subprocess.run(["cargo", "test", "--release", "--locked", "--package=router", "--test=stories", "--", "--include-ignored", Path(__file__).stem],
                     cwd=Path(__file__).parents[3], capture_output=True, text=True)
assert "running 1 test" in run.stdout, run.stderr
expect(run.returncode, 0, what="the code of the routers' story")
