"""S5: While the switch of the sequencer's leader is frozen or down, every commit takes a second, and the leader is never replaced.

Since 38febd6 journals report what is committed through the switches (`direct_peers` in crates/base/runtime/src/access.rs), but Raft's
links stay direct. So the leader keeps its office and hears no journal. `Watermark::positions` (crates/commit/sequencer/src/watermark.rs)
is left with the routers' word, and they learn of a commit only with the next slice, or when their tail is renewed, once a second.
Placement runs behind the same switch, finds most machines silent and does nothing. It shows where the leader's machine has no
replica of the journal, as in the deployment guide's plan. Have a leader that hears no journal hand over, or have journals fall
back on a direct link or a detour.

Run alone, since it judges a time.
"""
# Slow set: takes long, judges a time.
import statistics

from rig import *
from _machines import *

SERVERS = ("gateway = 1, journal = 1, storage = 1", *["checker = 1, journal = 1, router = 1, storage = 1"] * 2)
with fleet(*SERVERS, *["sequencer = 1"] * 3) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int)")
    leader = f.machine_of(next(it for it in f.processes("sequencer") if it["leader"]))
    send(signal.SIGSTOP, leader.switch())
    longest_gap(session, "INSERT INTO t VALUES ({})", 3)
    _, latencies = longest_gap(session, "INSERT INTO t VALUES ({})", 5)
    if len(latencies) < 20:
        raise Bug(f"{len(latencies)} commits in 5 s, long after the fault, each taking {statistics.median(latencies or [5]):.2f} s")
