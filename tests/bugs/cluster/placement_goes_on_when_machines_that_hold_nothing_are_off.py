"""S4: Once half of the machines are silent, even ones that hold nothing, placement stops for good: nothing is repaired, and `scale` cannot remove them.

Three machines hold all the data, and three more were added as gateways for a sale. After it they are switched off and taken out of the file.
`scale` then waits for ever, and no command gets the cluster out of that. The same follows a `scale` with misspelt hosts, while `status` says healthy.
docs/placement.md says that it takes "more than half", and says nothing of being stuck.

Cause: `Survey::close_round` (crates/operate/placement/src/survey.rs) distrusts a round unless most machines answer. It counts machines that are draining, under maintenance,
or have never answered. A distrusted round raises no suspicion, so they never become dead and drop out of the count. A new leader also forgets who was dead.
Fix: leave draining machines and those under maintenance out of the count, and trust a round if the sequencer commits and the silence has lasted.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, *["gateway = 1"] * 3) as f:
    for machine in f.machines[3:]:
        machine.signal(signal.SIGKILL)
        machine.roles = None
    f.write_file()
    try:
        f[0].do("scale", "--file", f.file, timeout=90).check_returncode()
    except subprocess.TimeoutExpired as error:
        raise Bug(f"`scale` has not removed three dead gateways: {(error.stderr or b'').decode().splitlines()[-1:]}")
