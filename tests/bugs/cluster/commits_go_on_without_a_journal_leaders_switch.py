"""S4: While the switch of a journal's leader is frozen or down, that journal commits nothing, and with one journal all commits stop for 30 s.

Raft's links between journals are direct, and the routers' tails go through the switches (`direct_peers` in
crates/base/runtime/src/access.rs). So the leader keeps its followers, and no router can read from it. A follower that is asked for a tail
only names that leader (`Journal::receive_from_router` in crates/commit/journal/src/lib.rs), and a tail takes no detour, since
`is_question` (crates/base/protocol/src/detours.rs) leaves it out. Gateways do get to the leader by a detour, so their entries are made
durable and are never covered by a cut. `plan` gives a small cluster one journal, and may have one machine lead several. If that
machine also leads the sequencer, placement is cut off too, and it lasts for good. Have a leader that no router tails hand over, or let
tails take a detour.

Run alone, since it judges a time.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

SERVERS = ("gateway = 1, journal = 1, storage = 1", *["checker = 1, journal = 1, router = 1, storage = 1"] * 2)
with fleet(*SERVERS, "gateway = 1, sequencer = 1", "sequencer = 1", "sequencer = 1") as f:
    session = Session(f[3].url)
    session.must("CREATE TABLE t (id int)")
    for _ in range(100):
        if next(it for it in f.processes("journal") if it["leader"])["machine"] == f[0].host:
            break
        time.sleep(0.2)
    send(signal.SIGSTOP, f[0].switch())
    gap, _ = longest_gap(session, "INSERT INTO t VALUES ({})", 6)
    if gap > 2:
        raise Bug(f"no commit for {gap:.1f} s while one other machine's switch was frozen; under 1 s is promised")
