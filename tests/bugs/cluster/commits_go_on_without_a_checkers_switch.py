"""S4: While the switch of a machine with a seated checker is frozen or down, commits stop: for 30 s, or for good beside the sequencer's leader.

This is the unexplained gap of 4.7 s. It lasts as long as the fault does, and it is the checker that matters, not the leader.
Gateways reach a checker through the switches, but the checker's own stream and reports go straight to the routers (`direct_peers` in
crates/base/runtime/src/access.rs). So `Seating::hear` (crates/commit/sequencer/src/seating.rs) sees a healthy checker that no
gateway can reach, and leaves it its seat. No detour helps: `Scout::ping` (crates/base/protocol/src/detours.rs) tries journals as
relays, which are behind switches too. Placement drains the checker after 30 rounds, unless it runs behind that same switch. The
simulator has no switches. Judge a checker by the path that gateways use, for instance by having it stop offering itself while its
switch does not answer, or let gateways dial it directly when it is silent. The supervisor could also restart a switch that hangs.

Run alone, since it judges a time.
"""
# Slow set: takes long, judges a time.
from rig import *
from _machines import *

SERVERS = ("gateway = 1, journal = 1, sequencer = 1, storage = 1", *["journal = 1, sequencer = 1, router = 1, storage = 1"] * 2)
with fleet(*SERVERS, "checker = 1", "checker = 1") as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int)")
    gaps = []
    for machine in f.machines[3:]:
        switch = machine.switch()
        send(signal.SIGSTOP, switch)
        gaps.append(longest_gap(session, "INSERT INTO t VALUES ({})", 5)[0])
        send(signal.SIGCONT, switch)
        assert f.healthy()
    if max(gaps) > 2:
        raise Bug(f"no commit for {max(gaps):.1f} s while one other machine's switch was frozen; under 1 s is promised")
