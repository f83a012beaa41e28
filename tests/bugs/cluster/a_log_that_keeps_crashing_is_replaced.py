"""S5: A replica of a journal or of the sequencer, a router or a checker that dies every few seconds is never replaced, and the cluster stays unhealthy.

It breaks D125. docs/placement.md says that such a process is replaced on a healthy machine after 30 s.

Cause: `Survey::hear_load` (crates/operate/placement/src/survey.rs) counts restarts by the nonce in storage's answers, and `hear_report`
counts none. The supervisor restarts at once whatever was killed or has lived for 3 s, so the process answers in nearly every round.
Its report has the count of crashes, which `status` shows and placement does not read.

Seen in 3 of 3 runs. With CONTROL=1 the same processes are frozen instead, and all are replaced.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *

ROLES = ("journal", "sequencer", "router", "checker")

with fleet(*THREE, "storage = 1", "storage = 1") as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int)")
    sick = {it["node"] for it in f.processes() if it["machine"] == f[2].host and it["role"] in ROLES}
    deadline = time.monotonic() + 100
    while staying := [it for it in f.processes() if it["node"] in sick and not it["draining"]]:
        if time.monotonic() > deadline:
            raise Bug(f"after 100 s of crashes these still have their places: {[it['role'] for it in staying]}. `status` says {f.status()['problems']}")
        send(signal.SIGSTOP if os.environ.get("CONTROL") else signal.SIGKILL, *[it["pid"] for it in staying if it["pid"]])
        session("INSERT INTO t VALUES (1)")
        time.sleep(3)
