"""S4: After a storm of faults and the loss of a machine with four storage processes, a slot's reader can stand still for 25 s or more, and the lost machine is not removed meanwhile.

Seen on d7c49732, in the simulator's storm 64020496. The reader asks the nodes that have no log of its keys again and again, and never the range's live replicas.
By reading: `LogReader::assign` (crates/commit/transaction/src/slots/reader.rs) tries nodes in the order of how often each has failed, and a replica that says
that it is still fetching a log counts as failing each time. The dead nodes must reach that count first, with time-outs that double up to 10 s.
Fix: try the node whose last failure is oldest, and keep the count for the time-out alone.

A seed goes down another path after any change to a role. So passing here proves nothing, and the fix needs a scripted test in the simulator's row_log.rs.
"""
# Slow set: depends on a race.
from rig import *

run = subprocess.run([Path(BINARY).with_name("simulator"), "64020496"], capture_output=True, text=True, timeout=250)
assert "seeds passed" in run.stdout, run.stderr
expect("passed" if run.returncode == 0 else run.stdout.splitlines()[0], "passed", what="the storm")
