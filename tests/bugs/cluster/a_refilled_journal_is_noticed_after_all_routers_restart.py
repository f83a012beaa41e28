"""S1: If most of a journal's machines are put back with their memory, and all routers restart while it fills its lost positions again, its lost commits raise no alarm (K3).

It breaks D146. It has been shown only in the routers' stories, since no test can put a real process back with its memory.
Cause: only routers keep the digests of a journal's batches. Cuts would have to carry them. See journal/bugs/a-journal-filled-its-lost-positions-again.md.
"""
# Slow set: takes long.
from rig import *

run = subprocess.run(["cargo", "test", "--release", "--locked", "--package=router", "--test=stories", "--", "--include-ignored", Path(__file__).stem],
                     cwd=Path(__file__).parents[3], capture_output=True, text=True)
assert "running 1 test" in run.stdout, run.stderr
expect(run.returncode, 0, what="the code of the routers' story")
