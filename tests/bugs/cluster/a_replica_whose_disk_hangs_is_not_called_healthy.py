"""S4: A journal's or the sequencer's follower whose disk hangs counts as healthy and is never replaced, so the next single failure stops everything.

Such a follower still takes entries into memory, learns the commit index and answers. `Group::is_ready`
(crates/base/consensus/src/group.rs) does not ask whether it has synced anything lately, and placement replaces only the silent
(`Survey::close_round` in crates/operate/placement/src/survey.rs). So `status`, `/problems` and the guard of `restart` all say that every
group has its three replicas, while every commit is on two disks. The runbook says that a failing disk stops its processes. Only a
leader notices (`disk_hangs` in group/election.rs). Have any replica stop, or at least not be ready, once a sync has taken many seconds.

It needs leave to use ptrace, by which it stops the thread that syncs.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, "storage = 1") as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int)")
    follower = next(it for it in f.processes("sequencer") if not it["leader"])
    with hung_disk(follower["pid"]):
        longest_gap(session, "INSERT INTO t VALUES ({})", 45)
        status = f.status()
        is_counted_on = any(it["pid"] == follower["pid"] and it["group"] and it["ready"] for it in status["processes"])
        if status["healthy"] and is_counted_on:
            next(it for it in f.machines[1:3] if it.host != follower["machine"]).kill()
            raise Bug("a replica that has synced nothing for 45 s is ready, and the cluster healthy. With one other "
                      f"machine down, a commit then gets {session('INSERT INTO t VALUES (0)')!r}")
