"""S5: A machine with the sequencer's leader and a checker, which lost a fifth of its packets, held up commits for over a second. Seen on d4c74552.

This runs `ledgerline faults` with its verdicts on time, which `make test` leaves out. It kills and freezes each role and a switch,
and cuts off the machine of the sequencer's leader in each way. On a starved machine it cannot tell.
"""
# Slow set: takes long, judges a time, depends on a race.
from rig import *

FAULTS = {"kill,freeze": "sequencer-leader,journal-leader,router,checker,storage,switch,leader-switch,leader-machine",
          "power-off,isolate,deafen,mute,cut-link,lossy": "machine,leader-machine"}
for kinds, targets in FAULTS.items():
    with scratch() as folder:
        run = ledgerline("faults", "run", "--dir", folder / "run", "--seconds=90", "--clients=6", "--only", kinds, "--at", targets, timeout=600)
    print(run.stderr, run.stdout)
    if "BROKEN" in run.stdout:
        raise Bug(run.stdout[run.stdout.index("BROKEN"):])
    assert run.returncode == 0, run.stdout[-1000:] + run.stderr[-300:]
